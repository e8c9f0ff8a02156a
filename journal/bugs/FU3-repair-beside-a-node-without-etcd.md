# FU3: repair filled the other nodes beside a node without etcd

- **Found by** a model that tested full clusters and catalog cuts.
- **Symptom.** One of three nodes, 64% full, lost only etcd. Repair filled the others to 96%, and small writes failed.
- **Cause.** Since the fix of [HY2](HY2-node-without-etcd-fills-up.md), repair treated its copies as lost, although it serves them.
- **Fix.** The limit of 85% for copies that add no failure domain now covers these moves.
- **Cost.** The rest stay on that node. If it also restarts empty, they are replaced only once its link returns.
- **Test.** `test_copies_of_a_node_without_etcd_leave_memory_to_writers`.
