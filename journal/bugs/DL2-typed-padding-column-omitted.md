# DL2: A column without a name was omitted despite `--type`

- **Found by:** A model that tested the fixes to clients.
- **Symptom:** Following the advice of the error for a late value lost that value.
- **Cause:** BL6's fix omitted every column that was empty in the sample.
- **Fix:** A column that an option or the array names is loaded.
- **Failed attempts:** None.
- **Test:** `test_column_without_a_name_loads_if_it_has_a_type`.
- **Cost:** None.
