# OT17: Concurrent drains of one host's nodes lose backup files

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Both drains returned. After both removals, a `replicas=1` backup was incomplete.
- **Cause:** The second node had the first one's files but not yet the record, so its own drain
  skipped the backup.
- **Fix:** That of OP3: a drain checks every backup, under its array's lock.
- **Test:** `test_concurrent_drains_of_one_host_keep_backup` in
  `tests/backup/test_drains.py`.
- **Cost:** That of OP3.
