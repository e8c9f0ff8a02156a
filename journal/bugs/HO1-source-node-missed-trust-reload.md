# HO1: One source node that missed a reload failed pulls

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After `trust`, with two of three source nodes reloaded, 3 of 6 pulls raised
  `PermissionDeniedError`.
- **Cause:** A destination node sends its control calls to one source node. It took that node's
  rejection of its CA as the cluster's answer, and used the same node for later pulls.
- **Fix:** After such a rejection, it probes the other seeds at once, and continues with the first
  that accepts its certificate. A missing grant still fails without a probe.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_credentials.py`.
- **Cost:** If no source node trusts the destination, the error takes up to 15 more calls and 1 s.
