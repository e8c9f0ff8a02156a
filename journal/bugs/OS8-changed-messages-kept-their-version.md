# OS8: Changed messages kept their protocol versions

- **Found by:** A model that tested upgrades. No release had it.
- **Symptom:** Reads and sorted pulls from 0.6.0 failed as "malformed", not with `VersionMismatchError`.
- **Cause:** Neither version had been raised.
- **Fix:** The control port has version 4, and the data port 6. The code that served version 2 is deleted.
- **Options not taken:** Serving version 3 too would need a list of the endpoints that have changed, and
  [the last such list missed one](PV1-old-cluster-ignores-new-options.md).
- **Test:** `test_control_port_refuses_earlier_releases`.
- **Cost:** A program that calls the HTTP API itself must change `/v3/` to `/v4/`.
