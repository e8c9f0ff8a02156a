# UO6: One node with another secret failed reads and writes through every node

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** One host missed a change of `cluster.secret`. Calls raised "ScanTicket was not signed
  by this cluster", while the status was healthy.
- **Cause:** Nodes compared only their release and `tzdata`.
- **Fix:** They also vote on an ID that is derived from the secret, and the minority stays out.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_other_secret.py`.
- **Cost:** Heartbeats and the catalog's `release` record have one more field. After a change of the
  secret, silent nodes count for the old one, as in an upgrade.
