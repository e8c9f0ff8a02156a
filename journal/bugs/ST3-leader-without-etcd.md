# ST3: Repair and collection stop everywhere if the lowest node loses etcd

- **Found by:** A model that tested the storage core.
- **Symptom:** No repair in 45 s, and nothing freed 40 s after a drop.
- **Cause:** The lowest live node led, whether or not it could act.
- **Fix:** About two nodes a second ask the leader for its state. If it has been without the catalog
  or its disk for 5 s, they mark it as impaired, and the next node leads until it removes the mark.
  It stays alive, because its blocks are still readable.
- **Failed attempts:** None.
- **Test:** `test_repair_runs_while_lowest_node_cannot_reach_etcd`,
  `test_drop_frees_memory_while_lowest_node_cannot_reach_etcd`.
- **Cost:** New catalog keys, `impaired-nodes/N`.
