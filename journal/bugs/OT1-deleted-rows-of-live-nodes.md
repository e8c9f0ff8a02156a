# OT1: `delete-lost-rows --include-unavailable` deletes rows of live nodes

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With one cut link between live nodes, it deleted 3,712,500 rows instead of the
  1,425,000 that `describe` listed.
- **Cause:** Any failed call counted as an unavailable holder.
- **Fix:** The deletion fails, and names the node, if it depends on a live member that does not
  answer.
- **Failed attempts:** None.
- **Test:** `test_delete_lost_rows_keeps_rows_of_live_nodes`.
- **Cost:** The command is unavailable during such a cut.
