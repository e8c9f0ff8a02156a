# CO25: an export with the minimum timestamp could not be appended

- **Found by:** A model that tested the connectors.
- **Symptom:** `load` refused `pd.Timestamp.min` in a CSV file.
- **Cause:** Arrow's parser scales the seconds before it adds the fraction, and overflows.
- **Fix:** `TimeParser` parses the text that Arrow refuses.
- **Tests:** `test_export_of_minimum_timestamp_can_be_appended`,
  `test_extreme_nanosecond_timestamps_load`.
- **Cost:** None.
