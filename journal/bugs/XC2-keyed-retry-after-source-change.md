# XC2: The retry of a keyed pull failed although its snapshot was pinned

- **Found by:** A model that tested the core.
- **Symptom:** After the source array was dropped, or replaced by one without the key column, the
  retry stalled or named an unknown column.
- **Cause:** The client staged the keys against the current version.
- **Fix:** A retry stages them against its snapshot. If no pin retains that whole, it uses the
  current version, and then the keys of the pull that retains the slice.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_keyed_retries.py`.
- **Cost:** One more request in a retry.
