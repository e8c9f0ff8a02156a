# BO4: Adopted backups of 0.4.0 did not count toward `keep`

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A new cluster adopted the backups of an upgraded one. `delete_backups(keep=2)` left those
  that 0.4.0 had created.
- **Cause:** An adopted backup has a `node-N` marker and no owner. Marking a backup of 0.4.0 added only
  the owner.
- **Fix:** It adds both markers.
- **Failed attempts:** None.
- **Test:** `tests/backup/test_unmarked_backups.py`.
- **Cost:** None.
- **Limit:** The predecessor must have been upgraded. Other backups of 0.4.0 are deleted only by `version`.
