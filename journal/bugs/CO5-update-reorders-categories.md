# CO5: an update reordered ordered categories

- **Found by:** A model that tested the connectors.
- **Symptom:** After `begin_write`, an empty first shard, or more values than int8 indexes, an
  update left the categories in order of occurrence.
- **Cause:** Only the first batch of a write was recorded, before the write opened. A reader skipped
  the recorded order if the indices overflowed.
- **Fix:** Every batch and shard is recorded, and the commit carries the result. A reader sorts each
  ordered dictionary, and starts with an empty batch that has the recorded values if they do not fit
  beside the first batch's.
- **Tests:** `test_staged_write_keeps_order_of_categories`,
  `test_empty_first_shard_keeps_order_of_categories`,
  `test_new_values_keep_order_of_int8_categories`, and `tests/arrays/test_categories.py`.
- **Cost:** `CommitWriteRequest` and `ShardResult` each have a new optional field. The stored form
  is unchanged.
