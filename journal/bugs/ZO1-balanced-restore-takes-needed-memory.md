# ZO1: A balanced restore took memory that another array required

- **Found by:** A model that tested the fixes to restores, stores and input.
- **Symptom:** With unequal failure domains, 81% full, restoring a `replicas=1` array first made a
  replicated one run out of memory.
- **Cause:** XO3's fix moved copies until the nodes had equal utilization. An array can put only one
  copy in a large domain, so it needs more than that share of the small ones.
- **Fix:** If another array has more `replicas`, and a domain has more than one copy's share of the
  budget, the moves equalize the domains' free bytes instead. If a node's budget is unknown then,
  the copies keep their saved holders.
- **Failed attempts:** Comparing only the nodes that reported their usage failed 1 of 5 runs. Its
  layout was that of a plan without one node of the large domain.
- **Tests:** `tests/backup/test_restore_capacity.py`, `tests/backup/test_balance.py`.
- **Cost:** Such a restore can leave the small domains emptier than the mean.
- **Remainder:** A new catalog lists no other arrays, so a restore assumed that they had two replicas. If the
  domains are unequal enough for that to matter, it now reads each array's newest backup record:
  `test_restore_leaves_memory_for_array_that_only_a_backup_lists`.
- **Recurrence:** The other arrays' `replicas` came from the collection loop's records, which are empty
  until a started node's first pass. A full run failed with equal utilization (44.7, 44.7 and 20.7 MB),
  and delaying that pass reproduced it in every run. The plan now reads the catalog.
