# YI1: Row groups of a table with a named range were refused

- **Found by:** A model that tested the fixes to input.
- **Symptom:** Staged writes, and appends to an empty array, failed after the first fixes of XL4 and
  XL5.
- **Cause:** The array got an index column that parts without their own range cannot supply.
- **Fix in 0.5.0:** A new array gets that column only from rows.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_range_index.py`.
- **Cost:** Part of XL5 is open again.
- **Since 0.6.0:** The `range_index` option replaces this inference. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
