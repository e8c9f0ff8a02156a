# OP4: A drain put both copies of a backup file on one host

- **Found by:** a model that tested backups, drains and recovery.
- **Symptom:** With two nodes a host, a backup passed verification after a drain, and one replaced
  host then lost it.
- **Cause:** The drain chose targets by node ID, and both it and verification counted nodes.
- **Fix:** `backup/copies.py` has one rule for creation, verification, drain and deletion: a file
  has one copy for each failure domain in which a member reads it intact. A drain counts only
  members that are not draining. It checks their files' contents, because the draining node may have
  the only intact copy.
- **Tests:** `test_backup_survives_loss_of_one_host_after_drain` in
  `tests/backup/test_drains.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** With a directory on each node, a drain reads every copy of the node's files once for
  each backup (not measured).
