# BC2: An evicted refresh ID did not join after its array changed (open in part)

- **Found by:** A model that tested the core.
- **Symptom:** Repeating a committed refresh raised `TransferConflictError` or `InvalidRequestError` in
  17 of 30 cases. No array changed.
- **Cause:** YP2's fix used the shortened request only if the array was absent.
- **Fix:** It is used whenever the array no longer has the evicted request. Open: a call with `where`
  can then not be compared, and may raise `TransferConflictError`. That needs a digest of the filter
  alone in the record, which was not tried.
- **Failed attempts:** None.
- **Test:** `test_evicted_refresh_id_joins_after_a_change`. Its `drop` case is expected to fail.
- **Cost:** None.
