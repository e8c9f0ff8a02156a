# CL5: a fork during a kernel load blocked unrelated processes

- **Found by:** A model that tested the client.
- **Symptom:** An idle pool worker kept the kernel cache's lock, and `export` blocked without a
  timeout.
- **Cause:** The `flock` was released only by closing its descriptor, which the child shared.
- **Fix:** A fork waits for a running load, so the child inherits neither this lock nor Numba's. The
  lock is released explicitly. It only prevents duplicate work, so a process goes on without it
  after 1 s, or after 120 s if the kernel is not compiled yet.
- **Tests:** `test_fork_during_first_read_does_not_block_other_processes`, and
  `tests/arrays/test_client_lifecycle.py`.
- **Cost:** With a cold cache, a fork can wait for one kernel's compilation.
