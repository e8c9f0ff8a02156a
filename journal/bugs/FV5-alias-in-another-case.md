# FV5: ORDER BY ignored an alias in another letter case

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `SELECT abs(delta) AS Delta ... ORDER BY delta` sorted by the column.
- **Cause:** The fix of CN10 preferred every column with the exact name.
- **Fix:** The column takes precedence only if it is an output, or a group key beside a quoted
  alias.
- **Tests:** `test_order_by_finds_aggregate_alias_in_another_case`,
  `test_order_by_prefers_unquoted_alias_to_unselected_column`.
- **Cost:** None.
