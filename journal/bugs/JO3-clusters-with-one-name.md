# JO3: Clusters with one name deleted each other's backups

- **Found by:** a model that read the journal and the documents; a model that tested the operator's
  tools reproduced it.
- **Symptom:** With a shared directory, one cluster's `--keep 1` deleted the other's backup, and a
  restore then returned the wrong cluster's rows.
- **Cause:** The directory's marker has only the cluster's name.
- **Fix:** Each backup has a marker with its creator's UUID. Another cluster may restore it, but
  never deletes it, and prefers its own. One owner for the whole directory was rejected: a
  replacement cluster could not back up until an operator acts.
- **Tests:** `test_cluster_of_same_name_cannot_delete_backups` in
  `tests/backup/test_retention.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** Each backup directory gains an empty `owner-*` directory. A replacement cluster deletes
  its predecessor's backups only after an operator has removed those. Backups from 0.4.0 and earlier
  have no marker: see FS6.
