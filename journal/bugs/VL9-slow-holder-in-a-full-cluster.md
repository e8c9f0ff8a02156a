# VL9: A short pause of a holder failed an update in a full cluster

- **Found by:** A model that saw `test_restore_undoes_an_update_in_a_full_cluster` fail once in five runs.
- **Symptom:** After its update, the nodes were 86.5%, 89.2% and 92.0% full, instead of 89.5% each.
  With a pause of 0.9 s, the update raised `InsufficientMemoryError` in 3 of 4 runs.
- **Cause:** A change gives up on a holder after 0.5 s, and copies the whole extent to other nodes.
  One call delayed by 0.8 s added one or two extents, 1.3% each, to the other nodes. The slow node loses
  them once the old version is freed. The first failure left no log, so this match is the evidence.
- **Fix:** A node that is over 75% full waits 3 s for a holder, as a change of columns does, even if
  another call has made it a suspect.
- **Failed attempts:** The write's placement was suspected first, but delayed replies and pauses left it
  even in 12 runs. The longer timeout alone failed in 5 of 6 pauses, because the scan suspects a node sooner.
- **Test:** `tests/query/test_slow_holders.py`. The backup test is unchanged.
- **Cost:** On such nodes, a change waits 3 s instead of 0.5 s for a holder that stays silent.
