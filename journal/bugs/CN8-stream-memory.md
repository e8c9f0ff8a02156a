# CN8: a stream of views or tiny batches took unbounded memory

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A client held 1.0 GB for 8 MB of selected columns, and 1.3 GB for 400,000 one-row
  dicts.
- **Cause:** The writer counted logical bytes, but kept whole buffers and the objects of every
  batch.
- **Fix:** The fix of CL1 copies only a view's rows. Runs of tiny batches with one schema are now
  merged. Batches whose dictionaries together exceed their index type stay separate.
- **Tests:** `test_stream_of_small_views_has_bounded_memory`,
  `test_stream_of_single_rows_has_bounded_memory`.
- **Cost:** Batches below 4 KiB a column are copied again.
