# UL2: Arrow keys ignored a named RangeIndex

- **Found by:** A model that tested the clients.
- **Symptom:** `keys=pa.Table.from_pandas(frame)` matched on fewer columns than `keys=frame`, and
  selected more rows.
- **Cause:** Only writes and files made a column of the range.
- **Fix:** Keys use the conversion of writes.
- **Failed attempts:** None.
- **Test:** `test_arrow_keys_include_named_range_index`.
- **Cost:** Such keys are refused if the array lacks the index's column, as the frame is.
