# YS4: The owner marker of a backup from 0.4.0 had one copy

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** With a directory per node, retention skipped these backups after the loss of the node
  that had run them.
- **Cause:** Only that node had the audit event, and it marked only its own directory.
- **Fix:** The node saves each audited ID in the catalog before it writes the marker.
- **Failed attempts:** None.
- **Test:** `test_retention_deletes_earlier_backups_after_node_loss` in
  `tests/backup/test_retention.py`, with a 0.4.0 executable.
- **Cost:** One permanent catalog key, `audited-backups/ARRAY/ID`, for each such backup.
