# AC11: A denied cancellation is not audited

- **Found by:** A model that tested access control and limits.
- **Symptom:** No `denied` event after cancelling another user's transfer.
- **Cause:** The owner check raised without recording.
- **Fix:** It records the denial, also for joins and status calls.
- **Failed attempts:** None.
- **Test:** `test_missing_grant_is_audited`.
- **Cost:** None.
