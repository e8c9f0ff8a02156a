# DO2: Nodes with a wrong secret could evict the majority

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** Two of five restarted with a wrong secret, and reached only one other node. They evicted
  it in 3 of 3 runs, once all three.
- **Cause:** After a quick restart their records were still alive, and the failure detector checked
  nothing else.
- **Fix:** Only an admitted node probes others.
- **Failed attempts:** None.
- **Test:** `test_refused_nodes_report_no_member`.
- **Cost:** None.
- **Not changed:** In a rolling change of the secret with cut links, an admitted old node can evict a new
  one. The members converged within 9 s in 3 of 3 runs.
