# FV12: one long string slowed a Parquet load

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** One 9 MB string among 300,000 short ones made a load 20 times slower.
- **Cause:** The fix of CO18 sized every batch by the longest value.
- **Fix:** A column chunk with a value above 16 KiB is first read as a dictionary, and its densest
  run of rows gives the batch size.
- **Tests:** `test_one_long_parquet_value_does_not_slow_all_rows`.
- **Cost:** Such a chunk is decoded twice. One above 64 MiB is still sized by its longest value.
