# OP7: One unreadable backup directory blocked every restore

- **Found by:** a model that tested backups, drains and recovery.
- **Symptom:** Listings and restores raised `DataUnavailableError` without a node ID, although other
  nodes had every file.
- **Cause:** The inventory tolerated only unreachable nodes.
- **Fix:** A node with a disk error counts as one without an answer. Listings and restores use the
  other copies. Calls that need the node name it and the error.
- **Tests:** `test_restore_uses_other_copies_if_one_backup_directory_fails` in
  `tests/backup/test_verification.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** None.
