# LM3: A full cluster could not delete scattered narrow rows

- **Found by:** A model that tested the limits of memory and size.
- **Symptom:** At 96% full with int16 rows, a delete of half of them raised `InsufficientMemoryError`.
- **Cause:** All deletion vectors must fit before the commit. They take 1/16 of such rows, and the
  headroom is at most 1/32 of the budget.
- **Fix:** An extent whose vector does not fit outside the headroom [stores the delete's condition](../deletion-filters.md).
- **Failed attempt:** [An overdraft](../delete-overdraft.md) lost rows.
- **Tests:** `test_full_cluster_deletes_scattered_rows`, `tests/query/test_deletion_filters.py`, and
  `tests/query/test_deletion_vectors.py` with filters.
- **Cost:** A new kind of stored block. Scans of such an extent evaluate the condition until compaction. For 64 million int16
  rows and `v % 2 = 0`, in CPU seconds of three runs on busy cores:

| Node | Delete | `sum` | Read |
|---|---|---|---|
| 0.6.0, with free memory | 1.8 to 2.1 | 0.85 to 0.95 | 1.4 to 1.7 |
| With free memory | 1.9 to 2.2 | 0.71 to 0.96 | 1.4 to 1.5 |
| Full, with filters | 3.4 to 3.6 | 1.1 to 1.3 | 2.4 to 2.7 |
