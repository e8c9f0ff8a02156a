# OP1: Plain `recover` loses the commits of a removed node

- **Found by:** A model that tested the operator's tools.
- **Symptom:** 6 of 12 acknowledged arrays were gone, and a dropped user returned.
- **Cause:** Only the current members' logs were required.
- **Fix:** A node's log is required unless the checkpoint has its removal. `remove-node` takes a
  checkpoint, and any change of the members cancels the leader's delay of the next one.
- **Failed attempts:** None.
- **Test:** `test_recover_keeps_commits_of_removed_node`, `tests/cluster/test_recovery_proof.py`.
- **Cost:** `remove-node` waits up to 5 s for the checkpoint.
