# XL7: A keys file matched on a named range without saying so

- **Found by:** A model that tested the clients.
- **Symptom:** `--keys` selected 2 rows where the file's columns alone select 4.
- **Cause:** The range counts as a column, as in `load`.
- **Fix in 0.5.0:** No other result is right for every such file: it equals that of `frame.to_parquet`, whose
  index is a key. The command now names the index in a warning.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_ranges.py`.
- **Cost:** None.
- **Since 0.6.0:** `--range-index` chooses, and a range that does not match the rows is refused. A
  matching one still counts as a key by default, with the warning. The cases are now in
  `tests/files/test_pandas_ranges.py`. See [ambiguous input](../ambiguous-input.md).
