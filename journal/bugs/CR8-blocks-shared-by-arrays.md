# CR8: Repair duplicates the blocks that two arrays share

- **Found by:** A model that tested the core under faults.
- **Symptom:** After a restore under a new name, a node that restarted empty filled to 98% instead of
  58%, and never had all its copies. A drain duplicated those blocks too.
- **Cause:** A copy looked for shared blocks only if a version was pinned, and repair chose targets
  for each array separately.
- **Fix:** Every copy of an extent asks its source which blocks it shares. Repair remembers its targets
  across arrays, until no array awaits repair.
- **Failed attempts:** None.
- **Tests:** `test_wiped_node_restores_blocks_that_two_arrays_share`,
  `test_drain_copies_blocks_that_two_arrays_share_once`.
- **Cost:** One more round trip for each extent that is restored, repaired or rebalanced (not measured).
