# XO1: Recovery dropped a second history whose log was truncated

**Since 0.6.0:** With [one history for each epoch](../single-history.md), the stale node refuses these writes,
and the merge is deleted. `tests/cluster/test_single_history.py` replaces the test.

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A minute after writes to an old copy of etcd, a plain `recover` lost them and
  reported an exact result.
- **Cause:** WR2's fix inferred a fork only from logs.
- **Fix:** The newest 1,000 entries of each node's checkpoint are compared too. The fork is at the
  last write that both histories share.
- **Failed attempts:** None.
- **Tests:** `tests/cluster/test_single_history.py`.
- **Cost:** Each node's answer to a recovery is larger by those keys. An array that one history
  dropped can return, listed as unverified.
