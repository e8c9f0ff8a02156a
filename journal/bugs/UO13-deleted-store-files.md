# UO13: Copies in deleted store files counted as healthy

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After the store files of two running nodes were deleted, the status stayed healthy,
  and a restart of all nodes lost rows.
- **Cause:** The worker kept its descriptors, and never compared them with the paths.
- **Fix:** Each usage report compares them. The node's copies then count as under-replicated, its
  health check fails, and its log names the remedy. The files are not recreated: a restart without
  a drain or a backup still discards the copies.
- **Failed attempts:** None. An automatic restart would lose every row if all nodes are affected.
- **Test:** `tests/defects/test_deleted_store_files.py`, `tests/store/test_deleted_files.py`.
- **Cost:** Four `stat` calls for each report. Each status starts a collection on an affected node.
