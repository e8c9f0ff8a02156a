# FS3: Two nodes accept an older copy of etcd, and lose later arrays

**Since 0.6.0:** The conclusion below that no fix exists was wrong. It assumes that the stale node
must serve, but that node was itself down, so the loss of node 0 is a second fault, and it may wait.
With [one history for each epoch](../single-history.md) it does, and the merge is deleted.
`tests/cluster/test_single_history.py` replaces the tests.

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** The stale node started first and took 20 writes. The acknowledged array was then gone
  on both. After the first fix, an array that both histories had changed kept the rows of one.
- **Cause:** One of two nodes is a quorum, and the returning node compared only revision numbers.
  The merge then let the higher revision win each key, although both histories use the same numbers.
- **Fix:** Every commit overwrites one of its node's writer slots in etcd. A returning node compares
  them with its last commit, and fences a catalog that lacks it. `recover --force` merges the logs,
  the checkpoints and the restored etcd's contents, and lists every array as unverified. It keeps
  every version from after the fork whose retirement no node knows. One keeps the array's name, and
  each other one becomes `NAME@fork-ID`. Such arrays share objects, so collection and the intent of
  repair treat them as one. XO4's markers give the fork's revision.
- **What remains:** Until the other node returns, the stale one serves the copy. No test on that node
  can prevent this. Compare a run in which node 0 commits after the copy and the copy is restored,
  with one in which node 0 and etcd crash at the moment of the copy. Node 1 has the same state and
  finds the same bytes in etcd's directory, so it sees the same cluster ID, member ID, raft term and
  leases. The second run is the loss of one machine, after which it must serve. Only a third voter
  distinguishes them. A restore by `etcdutl` resets the raft index and so could be detected, but a
  copied directory could not; that partial check was not built.
- **Rejected fix:** Concatenating the appends of both histories. That is exact only if neither
  deleted or updated rows. Truncated logs do not show this, appends rewrite the last shard's
  manifest, and compaction can discard row lineage. No order would match both histories' reads.
- **Tests:** `tests/cluster/test_single_history.py` and `tests/cluster/test_override.py`.
- **Cost:** One more read in each confirmation, and two more fields in `catalog-state`. Recovery
  reads the whole old copy. An array and its forks are repaired one at a time.
