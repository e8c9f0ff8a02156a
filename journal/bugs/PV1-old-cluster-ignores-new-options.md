# PV1: a 0.5.0 cluster ignored the options of a 0.6.0 client

- **Found by:** Upgrading a deployed 0.5.0 platform in every order, before the release of 0.6.0.
- **Symptom:** With only the client upgraded, `drop`, `delete`, `update` and an append took effect although
  `if_version` did not match. `query`, `describe`, `pin_version` and `pull` used the current rows for an
  unknown tag, and a pull with `sort_by` succeeded on a cluster that cannot sort.
- **Cause:** Receivers ignore unknown fields, and the control protocol had kept version 2. The data protocol's
  new version stopped only reads and large writes.
- **Fix:** Clients and nodes call version 3, which 0.5.0 refuses with `VersionMismatchError`. Nodes serve
  version 2 too, so documented HTTP calls keep working.
- **Rejected:** Refusing version 2 would break those calls for no gain. The one risk was an old client's
  `refresh`, which sends the stored request back without its new fields. The node refuses that, because
  it names another slice.
- **Reads:** A 0.5.0 client's read failed with "malformed ReadPlan". That one endpoint now refuses version 2, and
  the client raises `VersionMismatchError`. For large writes and results, that client wraps the data port's
  refusal in `DataUnavailableError`, with the versions in its message.
- **Since:** [Nodes serve only their own version](OS8-changed-messages-kept-their-version.md).
- **Test:** `test_control_port_refuses_earlier_releases`.
