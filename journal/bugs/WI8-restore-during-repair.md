# WI8: A restore just after two reboots runs out of memory (open)

- **Found by:** A model that tested the fixes to backups.
- **Symptom:** `InsufficientMemoryError` on a cluster that is 86% full. A retry 6 s later succeeds.
- **Cause:** Probably, repair has reserved memory for the same extents.
- **Fix:** None yet. The restore should retry while nodes report missing copies.
- **Failed attempts:** None.
- **Test:** `tests/defects/test_restore_during_repair.py`.
- **Cost:** None.
