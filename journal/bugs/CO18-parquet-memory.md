# CO18: a 27 kB Parquet file took over 4 GB to load

- **Found by:** A model that tested the connectors.
- **Symptom:** The file had 300 nulls, and then 500,000 repeated texts of 8 kB.
- **Cause:** The first 256 rows determined the size of every batch.
- **Fix:** Each row group also limits the batch size, by the longest value of each dictionary page
  and the mean length of its lists. Prefix-encoded strings have no such bound, and count as 4 KiB.
- **Tests:** `test_parquet_load_has_bounded_memory`,
  `test_parquet_batches_are_bounded_after_small_values`.
- **Cost:** Dictionary pages are decoded twice. One long value makes the batches of its row group
  small.
  Reading 10 million sample events on four cores took 1.5 s instead of 0.6 s, in one measurement.
