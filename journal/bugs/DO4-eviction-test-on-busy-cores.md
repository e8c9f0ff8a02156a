# DO4: BO2's test failed on busy cores

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** Its read raised `PermissionDeniedError` in 4 of 4 runs.
- **Cause:** During a restart of over 13 s, repair moved a manifest's copies to the two nodes that the
  test then evicts. The read must fail there; its error class is BO5.
- **Fix:** The test stores a copy on every node, as its finder proposed.
- **Failed attempts:** None.
- **Test:** `test_running_nodes_with_minority_secret_are_evicted`.
- **Cost:** None.
