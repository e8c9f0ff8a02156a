# JO27: A node that missed a revocation accepts the token

- **Found by:** A model that read the journal and the documents.
- **Symptom:** A node that was paused during `drop_user` served `/metrics` to that user while etcd
  was down.
- **Cause:** It asked other nodes for their records only if the catalog was lost, not if it was
  unreachable.
- **Fix:** Without a catalog, a node always merges other nodes' records first, and accepts tokens
  only if a quorum answered. Where the catalog needs `recover`, any number of answers suffices,
  since recovery needs a token.
- **Failed attempts:** None.
- **Test:** `test_node_that_missed_revocation_refuses_token`.
- **Cost:** A node that reaches neither etcd nor a quorum serves no monitoring page or ticket.
  During an outage, a silent node delays authentication by up to 1 s.
