# FC4: `pull(replace=True)` with the ID of a failed refresh fails

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** The error advised the call that had just been made.
- **Cause:** A retry inherited the refresh's check.
- **Fix:** Only a refresh inherits it.
- **Failed attempts:** None.
- **Test:** `test_replacing_pull_retries_refresh_that_found_local_changes`.
- **Cost:** None.
