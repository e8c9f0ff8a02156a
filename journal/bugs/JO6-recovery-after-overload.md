# JO6: Commands can stay late after an overload (open)

- **Found by:** The chaos checker, and a model that tested time limits.
- **Symptom:** 10 to 20 s after a burst of 1,440 threads, unrelated updates took 29 s and queries
  8.8 s.
- **Cause:** No process reached the shedding limit, and each class kept its minimum concurrency
  while the backlog drained. The unrelated updates then queued behind each other (GL1).
- **Fix:** On a host without a free core, a user's commands older than 2 s share one gate, and each
  holds its slot for at most 1 s.
- **Failed attempts:** One such gate for each endpoint, without the fix of GL1, left updates at 8 and
  11 s.
- **Test:** `test_small_commands_are_prompt_10_seconds_after_an_overload`, and
  `tests/overload/test_overdue_commands.py`.
- **Cost:** In one run each, the burst's last command ended 42 to 48 s after its start, against 36 to
  42 s before.

The case now passes in 7 of 8 runs, with a worst latency of 1.6 s. In the eighth, 12 of 100 commands
were late and updates took 5.5 s, for an unknown cause. It therefore stays an expected failure.
