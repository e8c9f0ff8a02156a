# EH2: A deletion did not return the backups that it had deleted

- **Found by:** A model that checked histories.
- **Symptom:** After a node was killed, `delete_backups(keep=2)` deleted the right two backups, and
  returned none.
- **Cause:** The next attempt found them gone.
- **Fix:** DL4's marker lists them, and a later attempt returns them too.
- **Failed attempts:** None.
- **Test:** `test_repeated_attempt_returns_the_deleted_backups`.
- **Cost:** One more catalog read for each deletion.
