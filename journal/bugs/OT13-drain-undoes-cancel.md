# OT13: A waiting `drain` undoes `drain --cancel`

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The node drained again after the cancellation.
- **Cause:** Each poll set the flag.
- **Fix:** Only the first request sets it. A poll fails once it is cleared.
- **Failed attempts:** None.
- **Test:** `test_cancel_ends_drain_that_is_still_waiting`.
- **Cost:** None.
