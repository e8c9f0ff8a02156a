# BO1: Nodes with the previous secret evicted as many nodes with the new one

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Half of the nodes served with a new `cluster.secret`, and the others then started with the
  previous one. The cluster returned to that secret, or reads raised `PermissionDeniedError`.
- **Cause:** The secrets' random IDs broke a tie between the answering nodes.
- **Fix:** The secret that the catalog records wins that tie: at admission, in the failure detector and
  in `recover`.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_other_secret.py`.
- **Cost:** A heartbeat that finds another release reads the catalog.
