# XO3: Backups did not all restore if one preceded a rebalancing

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a power loss on a cluster that was 83% full, the second restore ran out of
  memory. The first backup was made while a node was down, or just after `add-node`.
- **Cause:** With unchanged node IDs, a restore kept the saved holders, which left out that node.
- **Fix:** A restore adds each node's saved bytes to its memory use. If a node would exceed the mean
  utilization by 3 points, its excess goes to the nodes below the mean. Shard boundaries stay, and
  so do the copies that are still in memory.
- **Failed attempts:** Dividing the rows anew if a node had missed the backup. That did not cover a
  backup between `add-node` and the rebalancing.
- **Tests:** `tests/backup/test_restore_capacity.py`, `tests/backup/test_balance.py`.
- **Cost:** A restore reads each manifest twice, and moved copies cross the network.
