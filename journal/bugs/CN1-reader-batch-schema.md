# CN1: a reader's batches were not checked against its schema

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A batch with another column order swapped columns, and one with another time unit
  stored 2026 as 1970.
- **Cause:** `RecordBatchReader.from_batches` checks nothing, and nodes check only a block's kind
  and width.
- **Fix:** The fix of CL1 checks each batch of a reader as it copies it.
- **Test:** `test_reader_batch_with_other_schema_is_converted_or_refused`.
- **Cost:** One schema comparison for each batch.
