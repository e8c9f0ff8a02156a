# OP8: After a drain, a deletion needed free disk space

- **Found by:** a model that tested backups, drains and recovery.
- **Symptom:** `backup delete` on full disks failed with "No space left on device".
- **Cause:** The search for moved files sent new batches, and each batch wrote a list before
  anything was removed.
- **Fix:** A deletion writes no lists. Its check reports the shards whose copies the backup's own
  lists do not cover, and each node keeps the files in those shards' manifests.
- **Tests:** `test_delete_on_full_disks_succeeds_after_drain` in
  `tests/backup/test_retention.py`.
- **Cost:** That of RE14.
