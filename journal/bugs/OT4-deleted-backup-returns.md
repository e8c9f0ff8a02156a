# OT4: A node that joined again revived deleted backups

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A default restore published a deleted backup's rows, and `--keep 1` deleted the real
  backup.
- **Cause:** A deletion reaches only members, and the inventory trusted any record.
- **Fix:** Once a cluster has removed a node, the catalog records each deleted backup with the nodes
  that deleted it. A record that only other nodes have counts as an incomplete backup. One that an
  operator copies back to those nodes is listed again.
- **Tests:** `test_deleted_backup_stays_deleted_after_node_is_added_again` in
  `tests/backup/test_retention.py`.
- **Cost:** A new catalog key, `deleted-backups/ARRAY`, with the newest 256 deleted IDs.
