# OT16: add-node failed an accepted pull with weights

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A queued pull with two weights failed after a third node was added.
- **Cause:** The plan validated the weights against the current node count.
- **Fix:** The record names the nodes to which the weights refer. A node added since gets none, and
  a removed node's weight is dropped. If no weight is left, the pull is balanced by bytes, because
  an accepted pull must complete.
- **Test:** `tests/transfer/test_queued_weights.py`.
- **Cost:** A transfer's record has the new optional field `weighted_nodes`.
