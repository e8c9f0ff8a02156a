# CL2: INT96 timestamps wrapped

- **Found by:** A model that tested the clients.
- **Symptom:** 9999-12-31 in a Parquet file from Spark loaded as 1816-03-29.
- **Cause:** Arrow converts INT96 to nanoseconds without a range check.
- **Fix:** `load` scans these columns first. It uses microseconds for all files if a time or the
  array needs them, and then refuses a time with nanoseconds.
- **Tests:** `test_load_keeps_int96_timestamps_outside_nanosecond_range`,
  `test_int96_unit_holds_the_times_of_all_files`.
- **Cost:** INT96 columns are decoded four to seven times.
