# DO3: The old secret took over when nodes with the new one failed

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** Two evicted nodes joined, evicted the remaining one, and served.
- **Cause:** A silent node counted for the recorded release only until it was reported as dead.
- **Fix:** While any member may serve with the recorded release, dead nodes count for it too.
- **Failed attempts:** None. The first version of the test failed 3 of 15 runs with the fix. In the one
  that was traced, its first sample came from a node that had not yet seen an eviction. It now waits for that.
- **Test:** `test_old_secret_stays_out_when_nodes_with_the_new_one_fail`.
- **Cost:** Beside many dead members, a new secret takes effect only once the last old node has it too,
  or after `recover --force`.
