# LM8: Short reads kept a full cluster from compacting

- **Found by:** A model that tested the limits of memory and size.
- **Symptom:** Beside overlapping reads of 2 s, no memory returned in 90 s after a delete.
- **Cause:** Any pin denied compaction the headroom, because a long one would keep it occupied.
- **Fix:** Once the pins of a round that lacked memory have ended, the next may use the headroom, on the nodes
  that have no other room for an extent. Restoration may use all of it: [the design](../delete-overdraft.md#the-third-attempt).
- **Failed attempts:** Two lost rows after reboots: SW2 and RB2.
- **Test:** `test_memory_returns_on_full_cluster_beside_short_reads`, which takes 22 s.
- **Cost:** A long pin that follows short ones can keep three quarters of the headroom occupied until it ends.
