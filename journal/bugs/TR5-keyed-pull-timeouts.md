# TR5: A keyed pull ignores `stall_timeout` and `deadline`

- **Found by:** A model that tested transfers.
- **Symptom:** With the source down, `NodeUnreachableError` after the client's whole timeout.
- **Cause:** The keys were staged before the transfer existed, under the client's timeout.
- **Fix:** Staging ends after the smaller of both limits, at least 2 s, with `TransferFailedError`.
- **Failed attempts:** None.
- **Test:** `test_deadline_bounds_pull_from_unreachable_source`.
- **Cost:** None.
