# XO4: Merging two histories revived an array that one of them dropped

**Since 0.6.0:** With [one history for each epoch](../single-history.md), there is no merge, and the array stays
dropped beside a silent node too. See `tests/cluster/test_single_history.py`.

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After writes to an old copy of etcd (FS3), `recover --force` listed a dropped array
  again, as unverified. The drop was in the shorter history, whose log was truncated.
- **Cause:** A checkpoint records no deletions, so the merge took only writes from it.
- **Fix:** A node that accepts the catalog without some member's answer adds a *history marker* to
  its next commit: a random key, whose value is the accepted revision. Every second history begins
  so. A marker that another node's checkpoint or log should have, but lacks, proves a fork, and the
  lowest such value is not above the fork's revision. An array version up to that revision belongs
  to both histories, so a later checkpoint without the array proves a drop. The drop applies unless
  the other history changed the array's rows.
- **What remains:** A silent node may have the only lower marker, so the merge then infers no drop.
  DF2 covers the drop of a version from after the fork.
- **Rejected fixes:** The same rule with an estimated fork revision. A key can have one revision in
  both histories by coincidence, and too high an estimate would delete an array that only one
  history created. Tombstones would add a key for each drop, and would still not show whether the
  other history's version precedes the dropped one.
- **Tests:** `tests/cluster/test_single_history.py`.
- **Cost:** With etcd, one key of about 60 bytes under `history-markers/` whenever a node starts or
  regains the catalog while a member is down. Only a recovery deletes them.
