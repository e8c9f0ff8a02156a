# RA5: the scrub rarely verified extents that are updated

- **Found by** a model that tested races in storage.
- **Symptom.** A bit flip in an extent that was updated every 5 s was not found in 260 s.
- **Cause.** A pass listed object IDs once. An update gives the same blocks a new ID, as does a refresh.
- **Fix.** A pass lists sharing groups, and verifies the members that each has when its turn comes.
  The fix of RA3 also verifies the blocks in each update.
- **Tests.** `test_scrub_verifies_blocks_of_updated_extents`,
  `test_iteration_reaches_the_successors_of_a_freed_object`.
- **Cost.** None.
