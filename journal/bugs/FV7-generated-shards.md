# FV7: generated shards with a reused buffer got the last rows

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `write_shards` stored the last rows in all shards if a generator yielded lists or
  readers over one buffer.
- **Cause:** The fix of CL1 copied only tables and dicts.
- **Fix:** Lists of tables are copied. A stream is staged before the next shard is requested.
- **Tests:** `test_generated_shards_with_reused_buffer_keep_their_rows`,
  `test_wrong_number_of_generated_shards_is_refused`.
- **Cost:** Generated streams are staged one after another, and a wrong shard count shows only at
  the end.
