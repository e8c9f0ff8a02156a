# UO2: `remove-node` accepted a node whose drain had not copied its backup files

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After a drain's client ended, the node showed 0 bytes and could be removed. A backup
  with one replica was then broken.
- **Cause:** Only a client's poll copies backup files, and `remove-node` checked only arrays.
- **Fix:** While UO1's key exists for a draining node, and the cluster has backups, `remove-node`
  refuses.
- **Failed attempts:** None.
- **Test:** `test_removal_after_interrupted_drain_keeps_backups`.
- **Cost:** A host that is lost during its drain needs `drain --cancel` before `remove-node`.
