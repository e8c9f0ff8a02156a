# UL3: A replaced version that only a pull held was reported as lost

- **Found by:** A model that tested the clients.
- **Symptom:** `read(version=)` and `list_partitions(version=)` reported lost rows, or retried for
  the whole timeout.
- **Cause:** The version's record outlives the blocks that the pull does not need, and only taking a
  pin checked that.
- **Fix:** Opening a read by version makes the same check. A client stops at its second failure to
  pin one record.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_pruned_versions.py`.
- **Cost:** One more catalog read for a read by version, and a listing of the pins if it was
  replaced.
