# FV11: `sum(x) // 2` returned decimal256

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `sum(x) // 2` was a 256-bit decimal, which Polars and DuckDB lack.
- **Cause:** Only a bare sum was narrowed.
- **Fix:** A quotient in the result of an aggregation is int64 if it fits.
- **Tests:** `test_integer_quotient_of_a_sum_is_not_decimal256`.
- **Cost:** None.
