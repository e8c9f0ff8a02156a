# ZO3: An empty staged shard dropped correct labels

- **Found by:** A model that tested the fixes to restores, stores and input.
- **Symptom:** The rows were numbered from 0.
- **Cause:** Since XL4's fix, such a shard reported its schema's whole range.
- **Fix in 0.5.0:** It reports none.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_range_index.py`.
- **Cost:** None.
- **Since 0.6.0:** The `range_index` option replaces this inference. The cases are now in
  `tests/arrays/test_range_index.py`. See [ambiguous input](../ambiguous-input.md).
