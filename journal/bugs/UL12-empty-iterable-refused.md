# UL12: A generator without items was refused as a shard

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `stage_shard(handle, index, iter([]))`, such a shard in `write_shards`, and such an
  append raised `InvalidRequestError`.
- **Cause:** An iterable took its schema only from its first item.
- **Fix:** An empty one takes that of the array, the write or another shard. An iterator that an
  earlier call has exhausted is still refused, so that a retry loses no rows.
- **Failed attempts:** None.
- **Test:** `tests/defects/test_empty_streams.py`.
- **Cost:** An exhausted built-in iterator is retained until the next one ends.
