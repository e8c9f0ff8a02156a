# CL6: an appended Enum value read as null in Polars

- **Found by:** A model that tested the client.
- **Symptom:** After an append of `Enum[a, b, c]` to `Enum[a, b]`, Polars read each `c` as null.
- **Cause:** The field's metadata kept the first write's list of values.
- **Fix:** An append, and an update to a constant, extend the list in the commit that adds the rows.
  An update that computes a value outside it is refused. Dropping the metadata was rejected, because
  the column would become a Categorical, which sorts as text. An array that 0.4.0 left with a short
  list keeps it until an append has the full Enum.
- **Tests:** `test_appended_enum_value_reads_back_in_polars`, and `tests/arrays/test_categories.py`.
- **Cost:** A change of the list changes the schema, so the next refresh reuses no rows.
