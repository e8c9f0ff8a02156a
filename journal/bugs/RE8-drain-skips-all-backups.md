# RE8: A drain skipped all backups if one node lacked `backup_directory`

- **Found by:** a model that tested recovery, retention and the replacement of nodes.
- **Symptom:** `drain` succeeded, and after `remove-node` a `replicas=1` backup did not restore.
- **Cause:** Any node's configuration error was taken to mean that the cluster has no backups.
- **Fix:** The inventory records an error for each node. The drain copies to the usable nodes, and
  fails with those errors if a file or a record would keep too few copies, or may exist only on a
  node without an answer.
- **Tests:** `test_drain_copies_backups_if_new_node_has_no_backup_directory` in
  `tests/backup/test_drains.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** A drain can now fail until `backup_directory` is set again.
