# XL6: A table with a named range could not be appended to its own array

- **Found by:** A model that tested the clients.
- **Symptom:** `begin_write` and lazy shards reported a missing column, and an empty shard a wrong
  range.
- **Cause:** Those paths never added the column.
- **Fix in 0.5.0:** They share the code of `write`.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_range_index.py`.
- **Cost:** `[table, table]` stays refused: its batches equal those of two different tables after
  `concat_tables`.
- **Since 0.6.0:** The `range_index` option replaces this inference. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
