# YS6: `remove_node` raised an error on a 0.4.0 cluster after taking effect

- **Found by:** A model that tested the fixes to the store.
- **Symptom:** `InvalidRequestError: malformed DrainProgress`.
- **Cause:** HS1's fix added a required field to a response that is empty in 0.4.0.
- **Fix:** `remaining_arrays` defaults to an empty list.
- **Failed attempts:** None.
- **Since 0.6.0:** Clients no longer support 0.4.0 clusters, so the default and its tests are deleted.
- **Cost:** None.
