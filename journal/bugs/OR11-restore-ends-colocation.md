# OR11: a restore after a change of members ended the colocation

- **Found by** a model that tested operators' tasks.
- **Symptom.** After a node was added, two colocated arrays were restored, one of which was still in
  memory. About half of the partitions then had different first nodes.
- **Cause.** Copies in memory took precedence over the partition's new owner. A restore also ignored
  where the array's partners were, so restoring only one of them separated it from the others.
- **Fix.** A restored partition joins its [colocation group](../colocation-groups.md), and its owner always
  gets a copy. Only if the group has no array do the saved owners apply, or the nodes in turn.
- **Tests.** `test_arrays_restored_after_member_change_are_colocated` and
  `test_restore_joins_an_array_that_a_drain_has_moved`.
- **Cost.** A restore of a partitioned array reads the records of the partitioned arrays.
