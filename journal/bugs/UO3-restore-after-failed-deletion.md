# UO3: After a failed deletion, a restore silently took an older backup

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** Deleting the newest backup failed on a read-only directory. It stayed listed, but
  `restore --replace` published the older one.
- **Cause:** The fix of FR5 recorded the new default before any record was removed.
- **Fix:** The default changes only after all nodes have removed the records.
- **Failed attempts:** None.
- **Test:** `tests/backup/test_retention.py`.
- **Cost:** One more catalog write. After a crash between the two steps, a restore needs `version`
  until the deletion is repeated.
