# HY2: a node that lacked only etcd filled up

- **Found by** a model that checked recorded client histories.
- **Symptom.** One of four nodes loses only its link to etcd. With an array of 12% of the memory, it
  was full after 15 to 19 updates. Updates, writes and pulls then failed for memory until the cut ended.
- **Cause.** The node answers probes, so it kept receiving copies, but collection needs the catalog.
  For the same reason it could not restore its copies after a restart, no other node replaced them, and
  a crash of its successor on the ring was never reported.
- **Fix.** A peer marks it, which takes it out of placement, and repair moves its copies after 10 s
  ([the design](../node-without-etcd.md)). Its predecessor also probes its successor.
- **Limit.** No node is marked unless half of the nodes, and at least two, have etcd. So one of two nodes still
  fills up: each write with two replicas needs it.
- **Cost.** No calls while a node has etcd.
- **Test.** `tests/cluster/test_node_without_etcd.py` and `tests/cluster/test_catalog_loss.py`.
