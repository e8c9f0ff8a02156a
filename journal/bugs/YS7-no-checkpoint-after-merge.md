# YS7: A recovery that merged two histories could save no checkpoint

**Since 0.6.0:** With [one history for each epoch](../single-history.md), the stale node refuses these writes,
and the merge is deleted. `tests/cluster/test_single_history.py` replaces the test.

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** A second loss of etcd immediately afterwards needed `--force` in 5 of 8 runs.
- **Cause:** Inferred from the code: each history marks the other's nodes as dead, so the merged
  records can leave no live holder.
- **Fix:** If no member is marked as alive, all members are candidates.
- **Failed attempts:** None.
- **Test:** `test_second_loss_needs_no_force_right_after_a_forced_recovery` in
  `tests/cluster/test_single_history.py`.
- **Cost:** Such a recovery can wait up to 5 s for a member that is down.
