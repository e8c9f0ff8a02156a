# TL9: A query that times out raises `NodeUnreachableError`

- **Found by:** A model that tested time limits.
- **Symptom:** 19 of 24 long queries did so on saturated cores.
- **Cause:** The control process's call timed out before the worker's timer, which starts after
  compilation.
- **Fix:** A call that fails after the statement's deadline raises `StatementTimeoutError`.
- **Failed attempts:** That alone failed the test. The scan's deadline must also precede the
  caller's, which a retry shortens.
- **Test:** `test_query_that_exceeds_its_timeout_raises_a_timeout_error`.
- **Cost:** None.

The bug is still open. In one of two full test runs with this fix, 7 of 24 queries raised
`NodeUnreachableError`, so the test is an expected failure again.
