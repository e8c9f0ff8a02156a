# YS6: `remove_node` raised an error on a 0.4.0 cluster after taking effect

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** `InvalidRequestError: malformed DrainProgress`.
- **Cause:** HS1's fix added a required field to a response that is empty in 0.4.0.
- **Fix:** `remaining_arrays` defaults to an empty list.
- **Failed attempts:** None.
- **Test:** `test_client_removes_node_of_previous_release` in
  `tests/backup/test_absent_nodes.py`, with a 0.4.0 executable.
- **Cost:** None.
