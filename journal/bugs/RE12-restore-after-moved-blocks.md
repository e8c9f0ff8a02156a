# RE12: A restore needed memory for unchanged blocks that had moved

- **Found by:** a model that tested recovery, retention and the replacement of nodes.
- **Symptom:** At 86% full, after a node was replaced, undoing a one-row delete raised
  `InsufficientMemoryError`.
- **Cause:** A restore looked for blocks in memory only on the holders that the backup names, and a
  node could use only its own files.
- **Fix:** A restore samples each file's block checksums, and asks the saved holders and then all
  other nodes for them. A node that has the blocks keeps the extent, and reads another node's file
  if it has none.
- **Tests:** `test_restore_shares_blocks_that_have_moved` in
  `tests/backup/test_restore_placement.py`, and
  `test_restore_shares_blocks_that_moved_while_the_members_stayed` in `tests/backup/test_faults.py`.
- **Cost:** Up to four more rounds of small requests for each shard (not measured), and the new
  endpoint `backups.find_bases`.
- **Recurrence:** That test twice found exactly two copies. The best base of a restored extent is the
  retired one with the same blocks, which collection can free between the indexing and the load. The
  restore then shared nothing. It now tries the next base (`tests/backup/test_base_index.py`). The race
  was found by reading the code, and reproduced only on a store.
