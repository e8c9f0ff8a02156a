# FS6: A cluster of the same name deletes backups from 0.4.0

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** Retention on one cluster deleted the other's backup in a shared directory.
- **Cause:** Such backups name no owner, and count as every cluster's own.
- **Fix:** A catalog from 0.4.0 names each array's newest backup. Its nodes mark that one when they
  start. Retention skips every later unmarked backup, and all of them if the catalog names none.
- **Failed attempts:** None.
- **Tests:** `tests/compatibility/test_backup_ownership.py`, and, with a 0.4.0 executable,
  `test_cluster_of_same_name_keeps_backup_of_previous_release`.
- **Cost:** A catalog key, `unmarked-backups/ARRAY`. The skipped backups are deleted by `version`. If
  two clusters shared a directory under 0.4.0, only each one's newest backup is safe from the other:
  nothing records who made the earlier ones.
