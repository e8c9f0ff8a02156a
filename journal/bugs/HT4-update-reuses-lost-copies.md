# HT4: An update failed after 60 s if a holder restarted empty and no node was spare

- **Found by:** A model that checked recorded histories.
- **Symptom:** With as many nodes as replicas, the update ended with "no other failure domain is available",
  although the node was back within 3 s. A new call took 0.3 s.
- **Cause:** The restarted node is no target for the lost staged copies, because it restores the base by itself.
  Each retry reused the cached results of the first scan.
- **Fix:** If such a node's staged copies cannot be replaced, the change scans again under a key that includes the members'
  revision. That covers deletes, upserts and column changes too.
- **Options not taken:** The revision in every key would repeat a large scan after any node's restart.
- **Test:** `tests/query/test_restarted_holder.py`.
- **Cost:** Such a change scans twice, after 3 s of attempts to copy.
