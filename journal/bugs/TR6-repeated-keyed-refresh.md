# TR6: A repeated keyed refresh blocks for the client's timeout

- **Found by:** A model that tested transfers.
- **Symptom:** Joining a refresh after a drop took the whole timeout.
- **Cause:** A join tried to store keys that had been freed.
- **Fix:** Only a call that starts an attempt stores keys (see RE11).
- **Failed attempts:** None.
- **Test:** `test_repeated_refresh_joins_promptly_after_drop`.
- **Cost:** None.
