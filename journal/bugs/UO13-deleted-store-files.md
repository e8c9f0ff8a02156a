# UO13: Copies in deleted store files counted as healthy, and a restart discarded them

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After the store files of two running nodes were deleted, the status stayed healthy,
  and a restart of all nodes lost rows.
- **Cause:** The worker kept its descriptors, and never compared them with the paths.
- **Fix:** The worker compares them twice a second, and recreates the files. It moves the segment
  from its end, 2 MiB at a time: it copies a range that no thread is writing, maps the new file over
  it, and truncates the deleted file. The index comes last, so a crash meanwhile leaves an empty
  store. Until then, the node's copies count as under-replicated and its health check fails.
- **Failed attempts:** The first fix only corrected the status. An automatic restart would lose every
  row if all nodes are affected.
- **Test:** `tests/operations/test_deleted_store_files.py`, `tests/store/test_deleted_files.py`.
- **Cost:** A thread, four `stat` calls for each check, and one more lock acquisition for each
  allocation. Recreation needs 2 MiB of shared memory and a second index. It requests no huge pages.
