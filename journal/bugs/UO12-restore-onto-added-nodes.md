# UO12: A restore could not use the memory of added nodes

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After `add-node` and a power loss, a restore ran out of memory on a cluster that had
  been 74% full.
- **Cause:** A node read another node's file only if it had a base for it in memory.
- **Fix:** Any chosen holder reads the file from a node that has it.
- **Failed attempts:** None.
- **Test:** `test_restore_uses_memory_of_added_nodes`. It failed in 1 of 5 runs without the fix, and
  in none of 7 with it.
- **Cost:** Those copies cross the network during the restore instead of the repair after it.
