# FS3: Two nodes accept an older copy of etcd, and lose later arrays (open)

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** The stale node started first and took 20 writes. The acknowledged array was then gone
  on both.
- **Cause:** One of two nodes is a quorum, and the returning node compares only revision numbers.
- **Fix:** None yet. A returning node should verify its last logged commit, or a chain of
  registration nonces.
- **Failed attempts:** None.
- **Test:** `test_two_nodes_refuse_older_etcd_copy`.
- **Cost:** None.
