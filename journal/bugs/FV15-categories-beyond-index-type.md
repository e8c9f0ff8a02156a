# FV15: categories beyond the index type lost their order

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** 300 merged categories of an int8 dictionary were read in another order, and a copy
  was refused.
- **Cause:** The reader omitted a recorded order that the index type could not hold.
- **Fix:** Leading empty batches carry the order in overlapping slices.
- **Tests:** `test_merged_categories_keep_their_order`,
  `test_array_with_merged_categories_can_be_copied`.
- **Cost:** None.
