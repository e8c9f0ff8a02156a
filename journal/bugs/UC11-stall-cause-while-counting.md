# UC11: A stall while counting had no cause

- **Found by:** a model that tested transfers.
- **Symptom:** With silent source workers, `stall_cause` was empty and the error named no cause.
- **Cause:** Only failed commands were causes, and a count fails only after all holders have timed
  out.
- **Fix:** Without a known fault, the status and the error name the unanswered count. A pull that
  waits for its slot has no cause.
- **Test:** `tests/transfer/test_count_stall_cause.py`.
- **Cost:** None.
