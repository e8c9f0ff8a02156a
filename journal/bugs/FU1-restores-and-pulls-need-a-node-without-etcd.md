# FU1: restores and pulls could not use a node that lacked only etcd

- **Found by** a model that tested full clusters and catalog cuts.
- **Symptom.** With three nodes and `replicas=3`, a restore failed after its timeout, and a pull never got its third copy.
- **Cause.** The fix of [HY2](HY2-node-without-etcd-fills-up.md) took the node out of placement. Only uploads had a fallback.
- **Fix.** `resolve_write_members` admits such nodes in as many failure domains as `replicas` lacks. Uploads, pulls,
  their plans, restores and the copies that a commit replaces all use it. Repair does not: it would add copies that it then removes.
- **Cost.** That node frees no memory until its link returns, as on 0.6.0.
- **Test.** `test_copies_leave_a_node_without_etcd_until_its_link_returns`.
