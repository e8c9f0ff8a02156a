# OP2: Plain `recover` through a node with an empty `members` file frees every array

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Recovery succeeded with no arrays and no missing nodes.
- **Cause:** One node's view decided which logs were needed, and that file was not synced.
- **Fix:** Recovery asks every node that any view, checkpoint or log names, and refuses if it finds
  neither a view nor a checkpoint. The file is synced, and a damaged one counts as absent.
- **Failed attempts:** None.
- **Test:** `test_recover_through_node_with_empty_members_file_keeps_arrays`.
- **Cost:** One fsync on each node for a change of the members.
