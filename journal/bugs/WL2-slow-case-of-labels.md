# WL2: Filters with a long CASE of string labels were slow

- **Found by:** A model that tested the fixes for load. The fix of AC1 caused it, so no release has it.
- **Symptom:** A filter with 300 labels of 35 characters took 5.9 s on 2 million rows, against 1.25 s
  in 0.4.0.
- **Cause:** The memory estimate added the constants of all branches, although each row takes one
  branch. Rows were therefore evaluated in small slices.
- **Fix:** Only the largest branch of a CASE counts, as it already did for copies of columns.
- **Failed attempts:** None.
- **Test:** `tests/expressions/test_literal_sizes.py`.
- **Cost:** None.
