# CN12: decimals beyond their precision compared wrongly

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** After a write of a 39-digit `HUGEINT`, `delete(where="id <> VALUE")` deleted the row
  with that value.
- **Cause:** Arrow does not enforce a decimal's precision, and comparisons assumed it.
- **Fix:** The fix of CO11 refuses such a DuckDB relation. Arrow tables, files and existing arrays
  can still hold such values, so comparisons with constants use the range of the stored integer.
- **Failed attempt:** Refusing every invalid decimal, time and date64 broke the bit-exact round
  trip, and would not have helped existing arrays.
- **Tests:** `test_hugeint_is_comparable_or_refused`,
  `test_decimal_beyond_its_precision_compares_exactly`.
- **Cost:** None.
