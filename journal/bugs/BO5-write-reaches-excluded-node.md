# BO5: A write that needs a node with another secret raises the wrong error (open)

- **Found by:** A model that tested the operator's tools.
- **Symptom:** One of two nodes has another secret, and stays out. A write with two replicas must fail, but
  raises `PermissionDeniedError` instead of `DataUnavailableError`.
- **Cause:** Probably, the write falls back to the excluded node, whose data port still answers.
- **Fix:** None yet. Only the control process knows that the node is excluded.
- **Failed attempts:** None.
- **Test:** `tests/defects/test_other_secret.py`, expected to fail.
- **Cost:** None.
