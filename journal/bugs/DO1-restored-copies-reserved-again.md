# DO1: A restore just after a reboot could still run out of memory

- **Found by:** A model that traced an intermittent failure of WI8's test.
- **Symptom:** `InsufficientMemoryError`, or surplus copies on other nodes. With slow files, 5 of 6 runs
  failed.
- **Cause:** A copy that a restore was loading counted as missing until it was sealed, so each
  collection pass reserved its memory again.
- **Fix:** A job claims the copy while it stores it, and a pass reserves nothing for claimed copies.
- **Failed attempts:** None.
- **Test:** `tests/backup/test_claimed_copies.py`.
- **Cost:** None.
