# JO15: Verification failed for a new backup whose holder had been wiped

- **Found by:** a chaos run.
- **Symptom:** `verify_backup` raised `CorruptDataError` for a backup that had just succeeded, and
  that restored.
- **Cause:** A holder that had restarted empty could not save its files, and the backup accepted one
  copy.
- **Fix:** Such a holder gets its files from another node's directory before the record is written.
- **Tests:** `test_holder_without_its_blocks_gets_the_files_of_another` in
  `tests/backup/test_copies.py`.
- **Cost:** That of RE9.
