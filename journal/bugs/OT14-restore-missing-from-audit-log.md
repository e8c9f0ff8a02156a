# OT14: The audit log did not name an array that a restore replaced

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After `restore_backup(new_name=..., replace=True)`, the replaced array had no event.
- **Cause:** The event named only the backup's array.
- **Fix:** Both arrays get an event.
- **Tests:** `test_audit_log_names_array_that_restore_replaced` in
  `tests/backup/test_failover.py`.
- **Cost:** None.
