# FR5: A replaced host that returns revives a deleted backup

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** A default restore published the deleted backup's rows.
- **Cause:** The fix of OT4 recorded deletions only after a node's removal, and identified a disk by
  its node ID.
- **Fix:** Every deletion is recorded. A deleted backup that returns is never the default, and does
  not count toward `keep`. Its `version` still restores it.
- **Test:** `tests/backup/test_retention.py`.
- **Cost:** Every array with a deleted backup has the key `deleted-backups/ARRAY`. A deleted backup
  that an operator copies back needs `version`.
