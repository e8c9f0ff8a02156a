# JO37: Three ordinary operator steps failed

- **Found by:** a model that followed the operator's procedures.
- **Symptom:** `--hosts node[01-24]` created one node of that name. `remove-node` just after the
  node's exit reported it as running. A pull with `partition` weights could not be refreshed after
  `add-node`.
- **Cause:** Host names were not validated. Removal trusted the member record, which the failure
  detector changes about a second later. A refresh repeated the weights unchanged.
- **Fix:** An invalid host is refused with the command that expands a range. Removal pings the node,
  and the client retries while it is silent but not yet reported. A refresh gives added nodes the
  mean weight, and uses `"bytes"` if there are fewer nodes.
- **Tests:** Three tests in `tests/operations/test_deployment_procedures.py`, and
  `tests/cli/test_provisioning.py`.
- **Cost:** One more catalog read for each refresh.
