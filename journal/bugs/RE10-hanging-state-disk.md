# RE10: Repair and collection stop if the leader's state disk hangs

- **Found by:** A model that tested recovery and node replacement.
- **Symptom:** A lost node was not repaired in 60 s, and `/health` was 200.
- **Cause:** Commits and membership refreshes waited for the disk without a timeout.
- **Fix:** A commit waits 0.25 s for its log record, which then stays queued behind a marker in the
  store directory. State files are awaited for 0.5 s. After 5 s, `/health` fails and the node gives
  up the lead, as in ST3.
- **Failed attempts:** None.
- **Test:** `test_repair_runs_while_state_disk_of_leader_hangs`,
  `test_hanging_disk_delays_no_commit_and_loses_no_record`.
- **Cost:** Up to 64 MiB of queued values. Beyond that, or if the process exits meanwhile, the log
  counts as incomplete.
