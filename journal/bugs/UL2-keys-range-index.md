# UL2: Arrow keys ignore a named RangeIndex (no fix is possible)

- **Found by:** A model that tested the clients.
- **Symptom:** `keys=pa.Table.from_pandas(frame)` matches on fewer columns than `keys=frame`.
- **Cause:** Arrow keeps the range only as metadata.
- **Fix:** None. The table equals, metadata included, one from which the user has selected the other
  columns. Keys are the table's columns, as documented.
- **Failed attempts:** Making a column of the range caused WI1, and was undone.
- **Test:** `test_selected_key_column_ignores_range` requires today's behaviour.
- **Cost:** None.
