# JO36: A bare `outbound limit` cleared all limits

- **Found by:** a model that followed the operator's procedures.
- **Symptom:** `outbound limit CLUSTER` reads like a query, but removed both limits.
- **Cause:** Omitted options meant no limit.
- **Fix:** The command needs a limit or `--clear`.
- **Tests:** `test_outbound_limit_without_options_keeps_limits` in
  `tests/operations/test_node_commands.py`.
- **Cost:** Scripts that clear the limits must pass `--clear`.
