# HT3: Beside a lost array, a restarted node keeps other arrays' garbage (open)

- **Found by:** A model that checked recorded histories. It is the remainder of [RA6](RA6-lost-array-blocks-collection.md).
- **Symptom:** A shard with `replicas=1` was lost. Another array was dropped while that node restarted, and the node
  kept its blocks until the lost array was dropped too.
- **Cause:** An unreadable manifest may list any object that is older than it, or whose array is unknown. The node
  knows both only in memory, so after a restart it keeps every object that no manifest lists.
- **Status: open.** A fix must store each object's array in the store's index, which changes that format.
- **Test:** `tests/maintenance/test_lost_array_garbage.py`, expected to fail.
