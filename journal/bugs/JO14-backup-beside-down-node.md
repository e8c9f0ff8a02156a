# JO14: Verification passed without the copies of a node that was down

- **Found by:** a model that read the journal and the documents; a model that tested the operator's
  tools reproduced it.
- **Symptom:** A backup beside a stopped node passed verification, and did not survive the loss of
  one disk.
- **Cause:** Nobody saved the stopped node's copies, and verification exempted the record's
  `absent_nodes`.
- **Fix:** Other nodes save those copies. If too few failure domains are up, the backup succeeds and
  verification reports the missing copies.
- **Tests:** `test_verify_reports_copies_of_node_that_was_down` in
  `tests/backup/test_verification.py`. Variants are in `tests/backup/test_copies.py`.
- **Cost:** The remaining nodes' disks take the stopped node's share of the backup.
