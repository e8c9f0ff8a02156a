# OT15: A reload accepts another node's certificate

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The node became unreachable for its peers.
- **Cause:** A reload checked only that the files parse.
- **Fix:** It also checks the certificate's node, CA and validity period, and otherwise changes
  nothing.
- **Failed attempts:** None.
- **Test:** `test_reload_refuses_certificate_of_another_node`.
- **Cost:** None.
