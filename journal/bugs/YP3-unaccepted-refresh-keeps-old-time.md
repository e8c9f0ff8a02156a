# YP3: The retry of an unaccepted refresh undid a later refresh

- **Found by:** A model that tested the fixes to pulls.
- **Symptom:** 71 rows became 39.
- **Cause:** The retry took a new snapshot and order, but kept its first value of `now()`.
- **Fix:** That of XC1.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_refresh_retries.py`.
- **Cost:** Such a retry fails. A new refresh succeeds.
