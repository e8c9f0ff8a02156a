# FV13: `--timestamp-format` became 25 times slower

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** One million distinct times took 20.5 CPU seconds instead of 0.8.
- **Cause:** The fix of CO8 parsed each time in Python.
- **Fix:** With one numeric format, zero-padded fields are reordered for Arrow's ISO 8601 parser.
- **Tests:** `test_padded_times_are_not_parsed_in_python`,
  `test_padded_time_out_of_range_is_refused`.
- **Cost:** Names, fractions, zones, two-digit years, unpadded numbers and several formats are still
  parsed in Python.
