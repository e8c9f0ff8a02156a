# RE15: A removed node that starts before etcd accepts writes

- **Found by:** A model that tested recovery and node replacement.
- **Symptom:** The node kept running, and served users.
- **Cause:** The refusal of its deferred registration was only logged.
- **Fix:** The check that precedes a node's use of the catalog (JO4) refuses a removed node. A node
  exits whenever it sees its own removal.
- **Failed attempts:** None.
- **Test:** `test_removed_node_stops_if_it_starts_before_etcd`.
- **Cost:** None.
