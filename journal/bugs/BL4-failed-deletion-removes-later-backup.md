# BL4: A deletion that had failed removed a later backup

- **Found by:** A model that tested the clients.
- **Symptom:** During a loss of quorum, `delete_backups` raised an error that means no effect. It then
  deleted the backups, in 4 of 12 runs also one that was created after the error.
- **Cause:** The client's polls were not mutations, and the node's job kept trying to take the array's
  lock for 20 s.
- **Fix:** Once a job may have started, a lost poll raises `OutcomeUnknownError`. A job keeps the lock
  only if its caller is still waiting just after it has taken it, so any later call runs after it.
- **Failed attempts:** None.
- **Test:** `test_failed_deletion_keeps_a_later_backup`.
- **Cost:** A job that takes the lock between two polls tries again 0.5 s later.
