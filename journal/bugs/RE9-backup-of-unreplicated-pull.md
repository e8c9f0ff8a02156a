# RE9: A backup just after a pull had one copy, and passed verification

- **Found by:** a model that tested recovery, retention and the replacement of nodes.
- **Symptom:** After `pull(...).wait()` and `create_backup`, one lost disk broke a verified backup.
- **Cause:** Only an extent's holders saved it, and verification expected only their files. A
  committed pull has one holder until it has replicated.
- **Fix:** Before it writes the record, a backup counts each file's copies and adds the missing ones
  on other nodes, with the code of a drain. Waiting for replication was rejected, because that can
  retry indefinitely.
- **Tests:** `test_backup_of_committed_pull_has_two_copies` in
  `tests/backup/test_verification.py`.
- **Cost:** Each backup reads every file's header once more (not measured).
