# RE2: `recover --force` deletes a whole array in place of one append

- **Found by:** A model that tested recovery and node replacement.
- **Symptom:** Arrays whose last append was in no available log, or had an unknown outcome, no
  longer existed.
- **Cause:** Another log had the deletion of the retired version, and recovery deleted the dangling
  pointer.
- **Fix:** Each commit of an array is copied to two other nodes' logs (see JO12), because the
  earlier version's blocks may already be freed. For a pointer that still dangles, recovery applies
  the unknown proposal that retired the version, or else returns to the last known version.
- **Failed attempts:** None.
- **Test:** `test_forced_recovery_keeps_rows_older_than_checkpoint`,
  `test_forced_recovery_keeps_array_after_retried_append`, `tests/cluster/test_reconciliation.py`.
- **Cost:** See JO12.
