# BC4: An overloaded query raised `StatementTimeoutError`

- **Found by:** A model that tested the core, with the chaos profile `overload`.
- **Symptom:** A query with the default limit of 60 s raised "the statement exceeded its time limit,
  timeout=1.71 s". The documented class is `OverloadedError`, so the profile aborted in 4 of 4 runs.
- **Cause:** `_admit_query` counted only the wait at this node's gate. It missed the time in the
  client's pool and in earlier attempts, so a call with 2 s left counted as admitted promptly.
- **Fix:** A timeout also becomes `OverloadedError` if the call's age at arrival is at least 5% of its
  limit, and at least 1 s. The second bound keeps a slow handshake from changing the class.
- **Test:** `test_query_that_waited_before_it_reached_the_node_reports_overload`.
- **Cost:** A query that is too slow by itself raises `OverloadedError` if a failover delayed it that much.
- **Slowed after its admission:** The queue now measures for how long it is at its capacity. A statement that
  times out after more than half of its time in that state also raises `OverloadedError`
  (`test_timeout_on_a_full_node_is_an_overload`).
- **Limit:** The queue sees only the commands that its own node admits, and not other programs on the host.
