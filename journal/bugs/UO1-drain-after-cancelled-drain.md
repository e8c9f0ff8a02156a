# UO1: A drain took the result of a cancelled drain

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** A second drain within 20 s of `drain --cancel` returned at once. After `remove-node`,
  29 of 30 backups with one replica were broken.
- **Cause:** The first drain's copy job ran on, counted the node as remaining, copied nothing and
  succeeded. Jobs were keyed by node alone.
- **Fix:** Each start or cancellation writes `pending-drains/NODE`. Its revision identifies the job,
  and must be unchanged when the job ends.
- **Failed attempts:** None.
- **Test:** `test_drain_after_cancelled_drain_copies_backup_files`.
- **Cost:** Two catalog writes for each drain.
