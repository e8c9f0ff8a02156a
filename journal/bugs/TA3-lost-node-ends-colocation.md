# TA3: a node lost during a colocated pull ended the colocation

- **Found by** a model that tested partitioned, sorted and computed pulls.
- **Symptom.** The pull succeeded, but after repair the lost node's partitions had different first
  nodes in the two arrays. `describe` did not show that.
- **Cause.** The transfer replaced the owner by its own rules. Repair moved the base's partition to
  another node, and found nothing to repair in the new array.
- **Fix.** The pull chooses the new owner by repair's function, and repair gathers each partition on the
  node of its [colocation group](../colocation-groups.md). That also covers rows that an update wrote
  while the owner was down.
- **The same kind.** After an append, `list_partitions` returns row ranges that are no partitions, and the
  tutorial's join silently counted 119,465 of 200,100 rows. It now pins both versions and checks `partition_by` and the nodes.
- **Tests.** `tests/transfer/test_colocation_faults.py`, and `test_tutorial_join_refuses_an_appended_array`.
- **Cost.** The rows that the pull placed elsewhere move once more.
