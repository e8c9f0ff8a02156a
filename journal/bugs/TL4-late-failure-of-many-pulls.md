# TL4: 100 pulls failed after twice their stall_timeout

- **Found by:** a model that tested time limits.
- **Symptom:** After a cut, pulls with `stall_timeout=10` failed in waves at 11, 16 and 21 s.
- **Cause:** A wait for a thread was progress, even if every thread waited for the same silent
  source.
- **Fix:** The wait counts only if that cluster has sent something within a second. The last pull
  failed after 11.9 s.
- **Test:**
  `tests/transfer/test_stall_timeouts.py::test_many_streaming_pulls_fail_within_stall_timeout`.
- **Cost:** None.
