# DF2: Merging two histories revived a dropped array with an earlier version

**Since 0.6.0:** The merge is deleted. Now [an override starts an epoch](../recovery-override.md), and a stale
version can return only as a fork. See `tests/cluster/test_override.py`.

- **Found by:** A model that tested the merge of histories.
- **Symptom:** One history created an array, replaced it after a node had stopped, and dropped it.
  `recover --force` with all nodes listed the array again, with its first version's rows.
- **Cause:** FS3's merge took every version without a known retirement as current. The stopped node
  had the first version, and the others had truncated its retirement from their logs.
- **Fix:** A stale version gets only a fork name. It is stale if a checkpoint has it and a later
  checkpoint of the same history does not. Two checkpoints have one history up to the lowest value
  of a history marker that only one of them has. Without a checkpoint of the version, or without
  every node's markers, it is stale if a log has a later drop of a version that is not known to be
  shared. The second rule can rename the other history's current version. Neither deletes rows.
- **What remains:** The stale version appears as `NAME@fork-ID`. It keeps the array's name if the
  first rule cannot apply and the drop was truncated too.
- **Rejected fixes:** Deleting the stale version, because an error in the evidence would lose rows.
  Renaming whenever the replay deleted the pointer, because that misses a truncated drop, and
  renames an array that one history changed and the other dropped.
- **Tests:** `tests/cluster/test_override.py`.
- **Cost:** A merge compares each pair of checkpoints. No stored format changes.
