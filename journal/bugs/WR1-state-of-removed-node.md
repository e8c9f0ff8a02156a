# WR1: An added node fenced an intact catalog

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** A removed node's host returned under a new ID with its old `state_directory`, and the
  cluster reported a lost catalog.
- **Cause:** FS3's check compared the old ID's commits with the new ID's writer slots.
- **Fix:** An ID without slots reports no fork.
- **Failed attempts:** None.
- **Tests:** `tests/cluster/test_reused_state.py`.
- **Cost:** A copy from before a node's first start is not detected by that node's slots.
