# FS4: A replaced host serves an empty etcd

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** Before any other node had started, it listed no arrays.
- **Cause:** A node without state or blocks initializes the catalog.
- **Fix:** `add-node` writes `may_initialize = false` under `[catalog]`. On an empty etcd, such a node
  refuses commands, and joins once other nodes have created or recovered the catalog.
- **Failed attempts:** None.
- **Test:** `test_replaced_host_does_not_serve_empty_etcd`.
- **Cost:** One more setting. A host that is rebuilt from the files of `init`, without `add-node`,
  is indistinguishable from a new cluster's first node.
