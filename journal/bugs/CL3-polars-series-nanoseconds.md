# CL3: Polars Series lost nanoseconds

- **Found by:** A model that tested the client.
- **Symptom:** In a dict, `Datetime('ns')` was cut to microseconds. As keys, the Series selected
  other rows.
- **Cause:** `pyarrow.array` iterated its Python objects.
- **Fix:** A column that has `__arrow_c_stream__` is imported through it.
- **Tests:** `test_dict_of_polars_series_keeps_nanoseconds`,
  `test_polars_series_keys_select_their_own_rows`, and `tests/arrays/test_input_properties.py`.
- **Cost:** Narrow types such as Int8 are no longer widened, so an append to an array that was
  widened needs a cast.
