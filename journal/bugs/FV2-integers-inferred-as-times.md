# FV2: `--timestamp-format` converted other integer columns

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** With `%Y%m`, the postcode 110001 loaded as January 1100.
- **Cause:** The fix of CO8 applied formats to every integer column.
- **Fix:** Integers stay integers if `--type` names a time column. Otherwise their conversion gives
  a warning.
- **Tests:** `test_timestamp_format_keeps_other_integer_columns`,
  `test_times_inferred_from_integers_give_a_warning`.
- **Cost:** None.
