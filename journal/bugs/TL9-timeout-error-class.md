# TL9: A query that timed out raised `NodeUnreachableError`

- **Found by:** A model that tested time limits.
- **Symptom:** 19 of 24 long queries did so on saturated cores.
- **Cause:** The error's type depended on which timer fired first: the worker's, the control
  process's or the client's. On saturated cores, the later ones won.
- **Fix:** No timer reports an unreachable node while the cluster answers. The control process raises
  `StatementTimeoutError` or `OverloadedError`. The client raises `OverloadedError` if any of its
  calls got a heartbeat or a response in the command's last 3 s.
- **Failed attempts:** Margins between the timers left 7 of 24 wrong errors in one of two runs.
- **Test:** `test_query_that_exceeds_its_timeout_raises_a_timeout_error`, and
  `test_command_that_times_out_on_a_responsive_node_reports_overload`.
- **Cost:** A cluster that falls silent within 3 s of a command's deadline is reported as overloaded.
