# XL4: A staged write or a reader gave rows the labels of other rows

- **Found by:** A model that tested the clients.
- **Symptom:** Interleaved parts of a frame read back with the labels in their original order.
- **Cause:** The range of the schema overrode each part's own.
- **Fix in 0.5.0:** A batch's own range comes first. A staged write drops a range that its shards contradict.
- **Failed attempts:** Making a column of the range in `begin_write` caused YI1 and YI2.
- **Test:** `tests/arrays/test_range_index.py`.
- **Cost:** `ShardResult` has one more optional field.
- **Since 0.6.0:** The `range_index` option replaces this inference. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
