# OS6: After the drop of a fork, no node freed any memory

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The original array had a tag on the fork's version. After the fork's drop, the blocks of every
  later dropped array stayed too, and a drain never ended.
- **Cause:** A fork keeps the version's ID. Expiry compared pins by that ID alone, and collection by array and ID.
  So collection waited for a record that never expired.
- **Fix:** Expiry compares both.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_fork_expiry.py`.
- **Cost:** None.
