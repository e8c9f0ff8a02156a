# OT3: A drain skipped the files of a node that lacked the backup's record

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A node with a damaged record was drained without a copy, and the `replicas=1` backup
  no longer restored.
- **Cause:** The drain selected backups by the node's records.
- **Fix:** That of OP3: the drain checks every backup.
- **Tests:** `test_drain_copies_files_of_node_with_damaged_record` in
  `tests/backup/test_drains.py`.
- **Cost:** That of OP3.
