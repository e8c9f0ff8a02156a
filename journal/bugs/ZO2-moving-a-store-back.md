# ZO2: Moving a renamed store back nested it

- **Found by:** A model that tested the fixes to restores, stores and input.
- **Symptom:** `mv new old` created `old/new`, and the node restarted without its copies. The files
  were intact.
- **Cause:** The running node recreated the directory for its copy of `catalog-state`.
- **Fix:** That copy waits for the directory. Only the store recreates it, and only if its files
  were deleted. A worker that restarts meanwhile still creates an empty store there.
- **Failed attempts:** None.
- **Tests:** `tests/operations/test_renamed_store.py`, `tests/catalog/test_state_files.py`.
- **Cost:** None.
