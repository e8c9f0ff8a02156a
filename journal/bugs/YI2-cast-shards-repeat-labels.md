# YI2: Shards that were cast to one schema stored repeated labels

- **Found by:** A model that tested the fixes to input.
- **Symptom:** The column had 10, 11, 10, 11.
- **Cause:** A cast copies the first shard's range.
- **Fix in 0.5.0:** That of YI1. For a list of tables this is FV9: they equal tables that really share the
  range.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_range_index.py`.
- **Cost:** None.
- **Since 0.6.0:** Such shards are refused without `range_index`. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
