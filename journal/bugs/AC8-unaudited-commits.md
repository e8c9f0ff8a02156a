# AC8: Committed updates are missing from the audit log

- **Found by:** A model that tested access control and limits.
- **Symptom:** 57 events for 89 commits whose callers timed out.
- **Cause:** The handler was cancelled before it recorded the event, while the commit continued.
- **Fix:** If a change ends without a known outcome, the node polls its intent until it has a
  receipt or is closed, and records a receipt.
- **Failed attempts:** None.
- **Test:** `test_every_committed_update_is_audited`.
- **Cost:** A few catalog reads for each abandoned change. Its event can be 5 s late.
