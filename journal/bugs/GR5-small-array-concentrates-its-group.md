# GR5: a small array with `replicas=1` concentrated its group on a new node

- **Found by** a model that tested colocation.
- **Symptom.** The new node owned 8 of 12 partitions, at 1.56 times the mean memory use. Refreshes then failed for memory.
- **Cause.** Rebalancing counted only the small partitions' bytes, and sent them all to the emptiest node. Repair
  then moved the large arrays of the [group](../colocation-groups.md) after them.
- **Fix.** Rebalancing skips an array with one copy if its group's replicated arrays are larger.
- **Cost.** Such an array stays on the old nodes, like the group's first copies.
- **Test.** `test_rebalancing_does_not_move_a_group_with_its_small_unreplicated_array`.
