# UC4: A weighted pull failed after a drain, and its retry after add-node

- **Found by:** a model that tested transfers.
- **Symptom:** A retry was refused with "partition has 2 weights, but the cluster has 3 nodes".
  Draining the only weighted node failed a queued pull.
- **Cause:** A retry validated its weights against the current members, and the fallback to "bytes"
  counted members that cannot take rows.
- **Fix:** A retry keeps the first attempt's nodes. The fallback also applies if the weighted nodes
  are draining, or unreachable for min(10 s, `stall_timeout`/3).
- **Test:** `tests/transfer/test_weighted_membership.py`.
- **Cost:** Nodes with weight 0 then get rows.
