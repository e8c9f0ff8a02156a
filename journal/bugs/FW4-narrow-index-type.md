# FW4: a small read of merged categories could not be sorted

- **Found by:** A model that tested the fixes FV1 to FV15.
- **Symptom:** After three appends of 100 int8 categories, `sort_by` failed on five rows.
- **Cause:** The fix of FV15 spread 300 values over int8 batches, which Arrow cannot combine.
- **Fix:** Readers and `describe` widen the index type until the recorded values fit.
- **Tests:** `test_few_rows_of_merged_categories_can_be_sorted`,
  `test_widened_categories_round_trip`.
- **Cost:** Such a column reads with a wider index type than was written. The stored schema is
  unchanged.
