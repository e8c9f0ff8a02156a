# BO2: Two running nodes with a minority secret were never evicted

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Three of five nodes restarted with a new `cluster.secret`. All five stayed alive, and reads
  and writes raised `PermissionDeniedError`.
- **Cause:** A witness compares the target with its own release. One with the minority's secret found the
  target healthy, which prevented the report.
- **Fix:** A node reports a target that has lost the vote without asking witnesses. That vote now includes
  all members, because a sample could evict a node of the majority.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_other_secret.py`.
- **Cost:** A heartbeat that finds another release calls every member, not six.
