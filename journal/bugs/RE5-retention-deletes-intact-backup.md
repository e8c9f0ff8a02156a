# RE5: Retention deleted the intact one of two backups of a version

- **Found by:** a model that tested recovery, retention and the replacement of nodes.
- **Symptom:** With two backups of an unchanged array, `--keep 7` reported no deletion but removed
  the first one's files, although the second lacked copies or was damaged.
- **Cause:** The inventory kept only the newest backup of each version, before any file was checked,
  and a deletion removed every other ID.
- **Fix:** The inventory has every backup. Listing, verification and restore select the best of a
  version, and a restore falls back to the others. A deletion drops an earlier one only if a later
  one has all copies and its keys, and has passed a content check if their files differ. It also
  keeps the newest backup with all copies if none of the newest `keep` has them.
- **Tests:** `test_retention_keeps_both_copies_of_unchanged_array` and
  `test_damaged_backup_does_not_hide_intact_one_of_same_version` in
  `tests/backup/test_retention.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** A deletion reads a whole backup before it drops an earlier one of the same version with
  other files (not measured). One backup more than `keep` can stay.
