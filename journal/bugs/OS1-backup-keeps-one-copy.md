# OS1: The status was healthy while a backup had one copy

- **Found by:** A model that tested the operator's tools. The fixes of OR1 and RY4 were incomplete.
- **Symptom:** A backup was made while one of two racks was down, or that rack was removed and another added. With
  a healthy status, the next replacement of a host destroyed the backup.
- **Cause:** With one domain, one copy is all that a file needs. Only a replaced host started a pass that added more.
- **Fix:** A creation, a drain or a removal that has fewer domains than `replicas` records that count for the array
  (`backup/deficits.py`). While the cluster has more, the status is under-replicated, and the leader runs the pass.
- **Options not taken:** A flag on each node that brings a new domain would be set on every node of a new cluster,
  and does not know any backup's `replicas`.
- **Test:** `tests/operations/test_backup_domains.py`.
- **Cost:** The status reads one more prefix, and the leader does so every 30 s. A backup that 0.6.0 left with too
  few copies has no record, so only `verify_backup` shows it.
