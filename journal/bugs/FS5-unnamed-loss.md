# FS5: Forced recovery does not name an array that no survivor saw

**Since 0.6.0:** The report still cannot name the array, and the manual states this as the meaning of
`--force`. The other limits are gone: [an override starts an epoch](../recovery-override.md), every node
compares its state, and the others keep the fork's blocks meanwhile. See `tests/cluster/test_override.py`.

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** The report named the missing node, but not its array. When that node returned, it
  freed the array's rows.
- **Cause:** The only other node was stopped during the commit, so it has no copy.
- **Fix:** Recovery leaves each silent node a record of the array changes that it knew. Before that
  node frees a block, truncates its log or replaces its checkpoint, it compares them with the record,
  and publishes each later version as `NAME@fork-ID`. The array's own name is not used, because users
  have worked with the recovered state meanwhile.
- **What remains:** The report cannot name the array. The survivor's memory, disk and messages are
  the same whether or not the write happened, and for any name. Only refusing writes while one of two
  nodes is down would prevent this, and the cluster must serve after that loss. Plain `recover`
  refuses and names the missing node. The comparison uses revisions, so it can omit a version if the
  silent node also wrote to an old copy of etcd (FS3) that was emptied before the recovery.
- **Failed attempts:** None.
- **Tests:** `tests/cluster/test_override.py`.
- **Cost:** One key under `recovery-coverage/` for each silent node, until it returns. One more
  catalog read for each checkpoint. A fork has lost rows where only other nodes held its blocks.
