# WR2: Recovery dropped the shorter of two histories

**Since 0.6.0:** With [one history for each epoch](../single-history.md), the stale node refuses these writes,
and the merge is deleted. `tests/cluster/test_single_history.py` replaces the test.

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** After an old etcd copy took fewer commits than were lost, a plain `recover` lost the
  array written to it.
- **Cause:** The revision alone showed the rollback, so no fork was recorded.
- **Fix:** Recovery also infers a fork from a logged commit that the checkpoint should cover but
  contradicts.
- **Failed attempts:** None.
- **Tests:** `tests/cluster/test_single_history.py`.
- **Cost:** It misses a second history whose logs have only new keys.
