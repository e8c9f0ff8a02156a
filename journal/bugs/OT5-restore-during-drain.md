# OT5: A restore during a drain lowers `replicas` permanently

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After the drain was cancelled and the status was healthy, one reboot lost the rows.
- **Cause:** That of ST1: the restore counted only the domains that were not draining.
- **Fix:** A restore counts all members, and resolves `replicas` as a write does.
- **Test:** `test_restore_during_drain_keeps_two_copies` in `tests/backup/test_drains.py`.
- **Cost:** That of ST1.
