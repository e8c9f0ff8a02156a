# WR4: After every node was replaced, none initializes an empty etcd

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** Commands fail with an error that names the setting to change.
- **Cause:** FS4's fix marks each replaced node.
- **Fix:** None. Such a node cannot tell a new cluster from one that has lost etcd.
- **Failed attempts:** None.
- **Test:** FS4's test requires the refusal.
- **Cost:** The operator sets `may_initialize` on one node.
