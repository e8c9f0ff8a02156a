# CL1: a stream that reuses its buffer stored its last batch throughout

- **Found by:** A model that tested the client.
- **Symptom:** A generator refilled one NumPy array. All 5,000 rows had the last batch's value.
- **Cause:** Arrow batches alias NumPy's memory, and the writer kept them while the producer
  advanced.
- **Fix:** `client/streams.py` copies each item of a reader, an iterator, a stream of keys or a
  generator of shards before the next is requested. Equal dictionaries share one copy. A first
  version only cast string views, which still shared their validity bitmap.
- **Tests:** `test_stream_with_reused_buffer_keeps_each_batch`, and `tests/arrays/test_streams.py`.
- **Cost:** One copy of each streamed item, in time and memory. Tables and lists of tables are not
  copied.
