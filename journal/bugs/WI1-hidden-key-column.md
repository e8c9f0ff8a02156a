# WI1: Keys matched on a column that their table did not show

- **Found by:** A model that tested the fixes to input.
- **Symptom:** After UL2's fix, `keys=pq.read_table(path, columns=["site"])` selected 2 of 4 rows.
- **Cause:** A pandas range survives the selection of columns.
- **Fix in 0.5.0:** UL2's fix is undone.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** See UL2.
- **Since 0.6.0:** The `range_index` option replaces this inference. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
