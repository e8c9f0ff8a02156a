# FS4: A replaced host serves an empty etcd (open)

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** Before any other node had started, it listed no arrays.
- **Cause:** A node without state or blocks initializes the catalog.
- **Fix:** None yet. `add-node` should mark the configuration so that the node never initializes
  one.
- **Failed attempts:** None.
- **Test:** `test_replaced_host_does_not_serve_empty_etcd`.
- **Cost:** None.
