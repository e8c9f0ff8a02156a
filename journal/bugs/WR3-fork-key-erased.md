# WR3: Emptying etcd erased the evidence of a fork

**Since 0.6.0:** With [one history for each epoch](../single-history.md), the stale node refuses these writes,
and the merge is deleted. `tests/cluster/test_single_history.py` replaces the test.

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** A plain `recover` then lost an array of the first history.
- **Cause:** Only etcd had the fork's revision.
- **Fix:** The node that finds the fork also saves it, and reports it to recovery.
- **Failed attempts:** None.
- **Tests:** `tests/cluster/test_single_history.py`.
- **Cost:** One more field in `catalog-state` and in a message.
