# TE4: A write just after a drop could fail for lack of memory

- **Found by:** The full test suite, through an intermittent failure of `test_read_fails_over_midway`.
- **Symptom:** A write of several megabytes raised `InsufficientMemoryError` after 0.5 s, just before
  the dropped array was freed. Release 0.4.0 waited 5 s.
- **Cause:** Small writes wait only briefly, and a write counted as small if each of its extents was.
- **Fix:** The total size decides.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_write_after_drop.py`.
- **Cost:** Such a write fails after 5 s on a cluster that is really full.
