# BO3: A drain that was interrupted under 0.4.0 passed `remove-node`

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After the upgrade, the node was removed with the only copy of backup files. The restore
  raised `CorruptDataError`.
- **Cause:** A missing `pending-drains/N` counted as a finished drain, but 0.4.0 never wrote that key.
- **Fix:** A finished drain sets the key to `finished`. If backups exist, `remove-node` refuses a
  draining node without that value.
- **Failed attempts:** None.
- **Test:** `tests/backup/test_node_removal.py`.
- **Cost:** A drain that finished under 0.4.0 must be repeated or cancelled before `remove-node`, if
  backups exist. One catalog key stays for each drained node ID.
