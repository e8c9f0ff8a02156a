# FW5: ORDER BY ignored an alias beside `*`

- **Found by:** A model that tested the fixes FV1 to FV15.
- **Symptom:** `SELECT *, abs(delta) AS Delta ... ORDER BY delta` sorted by the column.
- **Cause:** The columns of a star hid an alias in another letter case.
- **Fix:** Only an explicitly listed column hides an unquoted alias.
- **Tests:** `test_order_by_prefers_alias_to_a_column_of_a_star`.
- **Cost:** None.
