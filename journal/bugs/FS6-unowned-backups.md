# FS6: A cluster of the same name deletes backups from 0.4.0 (open)

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** Retention on one cluster deleted the other's backup in a shared directory.
- **Cause:** Such backups name no owner, and count as every cluster's own.
- **Fix:** None yet. Claim them at the upgrade, or skip those that this catalog does not name.
- **Failed attempts:** None.
- **Test:** `test_cluster_of_same_name_keeps_backup_of_previous_release`.
- **Cost:** None.
