# CO9: a pandas index skipped the checks of a column

- **Found by:** A model that tested the connectors.
- **Symptom:** An object index lost times of day, zones and nanoseconds.
- **Cause:** Only `frame.dtypes` was checked after `Table.from_pandas`.
- **Fix:** Every column and index level goes through `convert_column`. `from_pandas` gives only the
  names and the metadata. Running it on the rows as well was tried, and refused frames that convert
  exactly.
- **Tests:** `test_pandas_index_keeps_times_or_is_refused`, and
  `tests/arrays/test_input_properties.py`.
- **Cost:** The columns of a frame are converted on one thread.
