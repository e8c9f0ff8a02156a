# YS5: Recovery needed `--force` after the deletion of a store directory

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** The refusal lasted about a minute after a commit without the directory.
- **Cause:** A failure to write the size marker counted as a gap in the commit log, although the
  record was written.
- **Fix:** A missing marker directory is no gap. The next append writes the marker again.
- **Failed attempts:** None.
- **Test:** `test_recovery_needs_no_force_after_store_recreation` in
  `tests/operations/test_recovery.py`.
- **Cost:** Until that append, truncation of the segment by another program is not detected.
