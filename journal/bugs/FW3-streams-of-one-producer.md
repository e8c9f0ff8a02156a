# FW3: `write_shards` blocked on streams of one producer

- **Found by:** A model that tested the fixes FV1 to FV15.
- **Symptom:** If one thread filled the bounded queues of all streams, only a list or tuple worked.
- **Cause:** Since FV7, each stream of any other iterable is read to its end first.
- **Fix in 0.5.0:** A deque and a dict's values count as lists.
- **Tests:** `test_generated_streams_of_one_producer_do_not_deadlock`.
- **Cost:** None.
- **Open in 0.5.0:** An iterator of such streams still blocks (the test's `iterator` case). Advancing it
  early would store wrong rows if it reuses a buffer (FV7). Pass `list(shards)`.
- **Since 0.6.0:** An `iter()` of a collection, and a `map` of a generator function over distinct
  sources, are read in turns. A lazy iterator keeps its documented order, and a stall logs the
  remedy. The cases are now in `tests/arrays/test_streams.py`. See [ambiguous
  input](../ambiguous-input.md).
- **Expected failure:** `test_lazy_iterator_of_streams_of_one_producer_does_not_block`.
