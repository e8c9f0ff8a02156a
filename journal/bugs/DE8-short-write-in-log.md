# DE8: A short write in the commit log blocks even `--force`

- **Found by:** A model that tested assumptions about disks, etcd and SQLite.
- **Symptom:** Recovery failed with "catalog record has format version 113".
- **Cause:** The reader took the next record's length for a format version.
- **Fix:** Records have checksums. The reader skips damage, continues at the next intact record, and
  reports the log as incomplete. A damaged checkpoint or `origin` counts as absent.
- **Failed attempts:** None.
- **Test:** `test_recover_reads_log_with_short_write`,
  `test_any_damaged_byte_is_reported_and_costs_one_record`.
- **Cost:** Nine bytes a record. Records without a checksum are still read.
