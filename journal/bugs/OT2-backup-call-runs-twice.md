# OT2: A finished backup deletion or creation ran again after a failover

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A node that was paused for 2 s repeated a call that another node had finished, and
  deleted a later backup.
- **Cause:** Only the node that ran an operation remembered its result, and no commit depended on
  the lock.
- **Fix:** The operation stores its outcome in the catalog before it releases the lock, and a
  repeated one returns that. Its commits compare the lock.
- **Tests:** `test_finished_backup_operation_does_not_run_again` in
  `tests/backup/test_failover.py`.
- **Cost:** One more catalog write for each call. GF1 covers a request that outlives the record.
