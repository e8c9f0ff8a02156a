# YS2: A restore changed shard boundaries while a node was down

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** Shards of 10, 20 and 30 rows were restored as two of 30.
- **Cause:** XO3's first fix repartitioned the rows if a node had missed the backup, even if it was
  still down.
- **Fix:** XO3's second fix changes only the holders.
- **Failed attempts:** None.
- **Test:** `test_restore_keeps_shard_boundaries_while_node_is_down` in
  `tests/backup/test_restore_placement.py`.
- **Cost:** See XO3.
