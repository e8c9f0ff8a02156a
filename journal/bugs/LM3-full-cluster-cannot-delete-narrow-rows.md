# LM3: A full cluster could not delete scattered narrow rows

- **Found by:** A model that tested the limits of memory and size.
- **Symptom:** At 96% full with int16 rows, a delete of half of them raised `InsufficientMemoryError`.
- **Cause:** All deletion vectors must fit before the commit. They take 1/16 of such rows, and the
  headroom is at most 1/32 of the budget.
- **Fix:** An extent whose vector does not fit outside the headroom [stores the delete's condition](../deletion-filters.md).
- **Failed attempt:** [An overdraft](../delete-overdraft.md) lost rows.
- **Tests:** `test_full_cluster_deletes_scattered_rows`, `tests/query/test_deletion_filters.py`, and
  `tests/query/test_deletion_vectors.py` with filters.
- **Cost:** A new kind of stored block. Scans of such an extent evaluate the condition until compaction.
