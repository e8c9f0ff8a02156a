# OS5: A removed node's directory revived a cluster's grants

- **Found by:** A model that tested the operator's tools. The fix of ON1 was incomplete.
- **Symptom:** The operator removed the `peers` entry from every member. A later `trust` restored the old grants.
- **Cause:** `trust` kept the peer ID of any `node.toml`, and `remove-node` leaves the node's directory.
- **Fix:** Without `--rotated`, it keeps the ID only if every node has the entry.
- **Failed attempts:** None.
- **Test:** `test_new_trust_ignores_the_entry_of_a_removed_node`.
- **Cost:** A `trust` that completes an interrupted one needs its grants again.
