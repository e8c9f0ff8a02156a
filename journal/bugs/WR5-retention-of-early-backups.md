# WR5: Retention skips a cluster's own backups from 0.3.0 (open)

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** `keep` never deletes them. Deleting by `version` does.
- **Cause:** That release's catalog names no backup, so FS6's fix cannot prove the owner.
- **Fix:** None. Guessing could delete another cluster's backup.
- **Failed attempts:** None.
- **Test:** `tests/compatibility/test_early_backups.py`.
- **Cost:** None.
