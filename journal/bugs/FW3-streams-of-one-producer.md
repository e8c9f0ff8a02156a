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
- **Generator expressions:** `(f(x) for x in xs)` is recognized by its bytecode, and then follows the rule of
  `map(f, xs)`. An expression with any other call could refill a shared buffer, so it keeps its order
  (`test_generator_expression_that_prepares_each_stream_is_read_in_order`).
- **No general fix exists:** streams that wait for each other look exactly like streams of one cursor
  (`test_streams_of_one_cursor_are_read_in_order`), for which reading in turns stores wrong rows.
- **Expected failure:** `test_lazy_iterator_of_streams_of_one_producer_does_not_block`.
