# UO8: After a rejected reload, a restarted worker could not start

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** With a truncated `tls.key`, the reload was rejected, but the node stayed down after
  its next worker crash.
- **Cause:** A new worker read the credential files again.
- **Fix:** The control process passes it the certificates, key and secret that it last accepted.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_credentials.py`.
- **Cost:** None measured.
