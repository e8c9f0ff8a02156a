# HY6: `read_audit_log` waited for a silent node

- **Found by** a model that checked recorded client histories.
- **Symptom.** While one node was paused, isolated or cut from the serving node, every call took 10 s,
  also after the failure report.
- **Cause.** It called all members with a fixed timeout of 10 s (`security/control.py`).
- **First fix.** A call ended once its node was reported and answered no probe. A node that only the serving
  node cannot reach is never reported, and still cost 7.6 s.
- **Fix.** The call uses `collect_answers`, which also waits twice as long as the slowest answer took, so a
  busy cluster omits no log. The report names the nodes that it omits. It took 0.7 s beside each of the three faults.
- **Rejected.** Skipping reported nodes would omit the log of a node whose worker has stopped.
- **The same mistake.** 36 commands were each started together with each fault. Changes of users and grants waited
  2 s for their push, and `plan_pull` 2 s for each node's capacity. Both now use `collect_answers`, as does the
  second listing by which `list_backups` confirms an error. Creating, verifying and restoring a backup still wait up to 7.6 s
  for a silent node, because it may have the only file.
- **Test.** `tests/overload/test_paused_node_listings.py` and `tests/security/test_audit_faults.py`.
