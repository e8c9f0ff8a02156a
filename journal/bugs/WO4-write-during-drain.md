# WO4: A running write with one replica failed after a drain and removal

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** The write failed without effect.
- **Cause:** The writer sent rows to the node until its next renewal, after the drain had listed them.
  Moving an extent or saving a shard asked only the listed holders, and the owner had to be a member.
- **Fix:** A draining worker refuses new extents, and lists its store only once it does. If the holders
  fail, the writer asks the other members. Another node takes the shard of a removed owner.
- **Failed attempts:** None.
- **Tests:** `tests/maintenance/test_drain_staged_rows.py`, `tests/maintenance/test_writes_during_drain.py`.
- **Cost:** Two reads of the worker's member view for each extent.
