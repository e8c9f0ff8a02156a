# UL12: An iterable without items was refused as a shard

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** Such a shard or append raised `InvalidRequestError`.
- **Cause:** An iterable took its schema only from its first item.
- **Fix:** An empty list or tuple takes that of the array, the write or another shard. An empty
  iterator stays refused, because it cannot be told from an exhausted one.
- **Failed attempts:** Accepting empty iterators caused WO1 and WO2.
- **Test:** `tests/arrays/test_empty_streams.py`.
- **Cost:** None.
