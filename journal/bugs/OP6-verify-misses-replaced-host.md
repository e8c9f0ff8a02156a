# OP6: Verification passed after a replaced host took the second copies

- **Found by:** a model that tested backups, drains and recovery.
- **Symptom:** After a lost host was replaced, `verify_backup` succeeded for files with one copy.
- **Cause:** It expected files only on the nodes that still had the record. An empty disk has none.
- **Fix:** Verification requires `replicas` failure domains for each file and for the record,
  limited only by the cluster's domain count.
- **Tests:** `test_verify_reports_copies_lost_with_replaced_host` in
  `tests/backup/test_verification.py`.
- **Cost:** Verification fails as unavailable, and names the node, while needed copies are on a node
  that is down.
