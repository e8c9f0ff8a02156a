# ZO4: Slices of a table with a named range cannot be appended

- **Found by:** A model that tested the fixes to restores, stores and input.
- **Symptom:** The append is refused if the array has that index as a column. Release 0.4.0 dropped
  the labels.
- **Cause:** A slice keeps the whole table's range, so its labels are unknown.
- **Fix in 0.5.0:** None. The error says to write the index as a column.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_range_index.py`.
- **Cost:** None.
- **Since 0.6.0:** The first table is refused too without `range_index`, so `"drop"` or
  `preserve_index=True` applies to it and its slices alike. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
