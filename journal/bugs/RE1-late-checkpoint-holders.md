# RE1: Plain `recover` frees every array if the checkpoint holders answer late

- **Found by:** A model that tested recovery and node replacement.
- **Symptom:** With the three holders paused for 15 s, recovery succeeded with no arrays, and
  collection freed all blocks. With one failure domain there was one holder, and `--force` without
  it named no lost array.
- **Cause:** The delegate replayed onto its own, absent checkpoint, and a truncated log still
  claimed to start at its origin.
- **Fix:** A log records its truncation before it deletes a segment, and each node saves the
  published checkpoint's revision and the array names. A delegate that hears of a newer checkpoint
  sends the client back. Even `--force` refuses while a silent node may have the only such
  checkpoint. Three nodes hold it whatever their domains, and others replace a holder that fails.
  Recovery ends with a checkpoint, because no log has the restored records.
- **Failed attempts:** None.
- **Test:** `test_recover_keeps_arrays_if_checkpoint_holders_answer_late`,
  `test_forced_recovery_of_one_host_keeps_or_reports_old_array`,
  `tests/cluster/test_recovery_proof.py`.
- **Cost:** A new state file, `truncation`. What 0.4.0 truncated is unknown until the node first
  saves that file, about 30 s after its start.
