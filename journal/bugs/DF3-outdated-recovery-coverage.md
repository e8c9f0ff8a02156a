# DF3: An outdated coverage record published dropped arrays as forks

**Since 0.6.0:** Now [an override starts an epoch](../recovery-override.md) and writes a record that is never
deleted, so none can be outdated. See `tests/cluster/test_override.py`.

- **Found by:** A model that tested the merge of histories.
- **Symptom:** A node returned from a forced recovery, and missed a second one before the next
  checkpoint. It then added forks of arrays that the second recovery knew, and users had dropped.
- **Cause:** Only the node's own log had the deletion of its `recovery-coverage/` record (FS5), so
  the second recovery kept the first one's record.
- **Fix:** The deletion is copied to two other nodes' logs.
- **What remains:** If no answering node has a copy, the needless forks still appear.
- **Rejected fix:** Always writing a new record. A node that has been silent since the first
  recovery would then free the versions that this recovery missed.
- **Tests:** `tests/cluster/test_override.py`.
- **Cost:** Two messages when such a node returns.
