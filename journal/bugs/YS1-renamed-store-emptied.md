# YS1: A store that was renamed while its node ran was emptied

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** The node restarted without rows from the new path.
- **Cause:** UO13's fix moved the blocks back to the old path.
- **Fix:** A segment that still has a name is not recreated. The status reports its copies as
  missing.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_renamed_store.py`.
- **Cost:** None.
