# UO11: An intact backup was reported as corrupt while a node was down

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After a drain had moved its files, a restore raised `CorruptDataError` without naming
  the stopped node.
- **Cause:** Only stopped nodes that held the rows during the backup counted as possible holders of
  its files.
- **Fix:** Every stopped member counts, and the error is retryable.
- **Failed attempts:** None.
- **Test:** `test_restore_names_stopped_node_with_moved_files`.
- **Cost:** While a member is down, a really missing file is reported as unavailable, not corrupt.
