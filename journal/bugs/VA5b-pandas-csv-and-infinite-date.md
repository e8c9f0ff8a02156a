# VA5b: an append refused pandas' CSV, and `query` failed on an infinite date

- **Found by:** A model that tested values.
- **Symptom:** `load --mode append` refused the unnamed index of `to_csv()`. `query` ended in a
  traceback on DuckDB's `DATE 'infinity'`.
- **Cause:** Only Parquet and Arrow row numbers were recognized. The calendar covers 30,000 years.
- **Fix:** An append omits an unnamed first column of integers, or an unnamed empty last one, that
  the array lacks. NumPy formats the other years.
- **Tests:** `test_csv_row_numbers_are_omitted_from_appends_and_keys`,
  `test_query_prints_exact_values`.
- **Cost:** None.
