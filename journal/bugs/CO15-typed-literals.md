# CO15: Typed literals give another date or type

- **Found by:** A model that tested the connectors and SQL.
- **Symptom:** `DATE '2026-01-01 23:00:00-05:00'` was January 2, and `DATE '2026-01-01'::VARCHAR`
  was a date.
- **Cause:** The text was converted to UTC before its day was taken. sqlglot applies `::` inside a
  typed literal.
- **Fix:** Both are refused, with the form to write instead. The first also covers casts,
  `date(...)` and assignments.
- **Failed attempts:** None.
- **Test:** `test_typed_literal_equals_that_of_duckdb`.
- **Cost:** None.
