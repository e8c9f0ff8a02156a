# RE11: A pull's keys are lost if its client dies just after acceptance

- **Found by:** A model that tested operators' procedures.
- **Symptom:** `refresh` failed with "no reachable node has the selection's keys".
- **Cause:** The client stored the keys on the destination only after acceptance, and ignored
  errors.
- **Fix:** It stores them first, under an expiring catalog record that the transfer's first write
  replaces. An error now fails the call before the pull exists.
- **Failed attempts:** None.
- **Test:** `test_keys_outlive_client_that_dies_after_acceptance`.
- **Cost:** One more catalog write for a keyed pull. The keys of a call that is refused stay for 20
  s.
