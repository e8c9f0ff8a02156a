# JO2: A node without state, on an empty etcd, frees its blocks

- **Found by:** A model that read the journal and the documents.
- **Symptom:** The node initialized a new cluster, and collected every block in its store.
- **Cause:** Only the state directory tied the store to its catalog.
- **Fix:** The store directory has a copy of `catalog-state`. A node with blocks and without either
  file does not initialize a catalog. If a node without blocks does, the running nodes fence that
  catalog within about a second, unless it already has an array.
- **Failed attempts:** None.
- **Test:** `test_stateless_node_on_empty_etcd_keeps_its_blocks`,
  `test_node_without_state_or_blocks_does_not_serve_the_empty_catalog`.
- **Cost:** To reuse a host in a new cluster, its store directory must be deleted too.
