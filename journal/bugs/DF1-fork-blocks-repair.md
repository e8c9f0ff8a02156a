# DF1: A fork could block the repair of its array

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** Beside a fork with lost rows, an array stayed under-replicated. Twelve small forks took
  196 s to repair.
- **Cause:** Since FS3's fix they share one intent, and the same task won it in every round.
- **Fix:** The repair loop runs an array and its forks in turn, and each may take over the intent of an
  interrupted one.
- **Failed attempts:** None.
- **Test:** `tests/maintenance/test_fork_repair.py`.
- **Cost:** None.
