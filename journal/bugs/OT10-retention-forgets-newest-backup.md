# OT10: After retention, a restore silently took an older backup

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With the newest backup's record missing, a default restore was refused before `--keep
  7`, and published older rows after it.
- **Cause:** Every deletion reset the catalog's newest ID to that of a backup that it had found.
- **Fix:** Only a call that selects the newest backup, by `version` or `keep=0`, lowers the ID.
- **Tests:** `test_retention_remembers_missing_newest_backup` in
  `tests/backup/test_retention.py`.
- **Cost:** None.
