# KA33: A tag kept compaction from a shard's other extents

- **Found by:** A model that read the journal and the documents.
- **Symptom:** If a tag had the 1,024 extents with the most deleted rows, no other extent of the shard freed any.
- **Cause:** A plan is bounded, and the tagged extents were removed from it afterward.
- **Fix:** If tags retain all of a plan, the round requests the next one.
- **Test:** `test_compaction_continues_after_a_plan_of_tagged_extents`.
- **Cost:** Two more requests in a round for each 1,024 tagged extents with deleted rows.
- **Limit:** Rebalancing still stores a tag's moved extents twice, as the manual says.
