# RE14: Retention failed after two hosts were replaced

- **Found by:** a model that tested recovery, retention and the replacement of nodes.
- **Symptom:** `--keep 3` raised `CorruptDataError`, although the kept backups were listed without
  an error.
- **Cause:** A deletion protected a kept backup's files by writing lists into its directory. A
  replaced host has files from later backups, but not that directory.
- **Fix:** A deletion writes no lists. Its check reports the shards whose copies the backup's own
  lists do not cover, and each node keeps the files in those shards' manifests.
- **Tests:** `test_retention_works_after_two_replaced_hosts` in
  `tests/backup/test_retention.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** Each node with its own directory reads those manifests during a deletion (not measured).
