# YS3: A repeated `remove-node` did not copy the files of a node that had returned

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** Node 3 was removed while node 2 was down. Node 2 returned, the removal was repeated,
  and node 2 was lost. The backup no longer restored.
- **Cause:** The first removal skipped the files that only node 2 had, and deleted
  `pending-drains/3`.
- **Fix:** After a removal without a drain the key stays, so each repetition checks the files again.
  The first call still succeeds, because the other node may be lost too. `remove_node` returns the
  nodes that it could not check, and `remove-node` names them and the command to repeat. Nothing
  repeats it automatically, because the copy holds each array's backup lock.
- **Failed attempts:** None.
- **Tests:** `test_repeated_removal_copies_files_of_returned_node` in
  `tests/backup/test_drains.py`, and `tests/backup/test_node_removal.py`.
- **Cost:** One empty catalog key for each node ID that was removed without a drain.
