# CO6: a refused write consumed a stream's first batch

- **Found by:** A model that tested the connectors.
- **Symptom:** After `ArrayExistsError`, an append of the same generator stored 40 of its 50 rows.
- **Cause:** The client read the first item for its schema before the cluster had checked the
  request.
- **Fix:** A write is opened and aborted first, which checks the name, grant, mode and replicas. A
  refusal that depends on the rows cannot avoid reading them, so the process remembers the streams
  that it has read, and refuses one that is passed again.
- **Tests:** `test_refused_write_consumes_no_rows`, and `tests/arrays/test_streams.py`.
- **Cost:** Two more control requests for a stream and for `write_shards`. `OpenWriteRequest.schema`
  may be null in an append. Up to 256 partly read built-in iterators stay referenced, because they
  have no weak references.
