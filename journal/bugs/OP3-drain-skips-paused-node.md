# OP3: The drain of a paused node skipped its backup files

- **Found by:** a model that tested backups, drains and recovery.
- **Symptom:** `drain` succeeded during a pause of a few seconds. After `remove-node`, a
  `replicas=1` backup did not restore.
- **Cause:** `drain_node` copied backups only if the node was alive, and only those whose record the
  node had listed.
- **Fix:** The drain checks every backup that any node or the catalog knows, and waits for running
  backup calls. Unless the node is known to share the others' directory, it needs the node's answer,
  and fails with its ID after 20 s.
- **Tests:** `test_drain_of_briefly_paused_node_copies_its_backup_files` in
  `tests/backup/test_drains.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** A dead node with its own directory cannot be drained while backups exist; `remove-node`
  still works. Each backup directory gains an empty `node-N` directory for each node that uses it.
