# CO1: a Polars Object column was stored as memory addresses

- **Found by:** A model that tested the connectors.
- **Symptom:** A frame of `uuid.UUID` values read back as eight-byte addresses.
- **Cause:** The client trusted Polars' Arrow export.
- **Fix:** Object and 128-bit integer columns are converted as lists of Python objects. A Polars
  stream with an Object column is refused.
- **Tests:** `test_polars_object_column_is_stored_or_refused`, and
  `tests/arrays/test_input_properties.py`.
- **Cost:** None for other columns.
