# DE2: With SQLite, a power loss revives a dropped administrator

- **Found by:** A model that tested assumptions about disks, etcd and SQLite.
- **Symptom:** After the power loss, the dropped user's token was accepted.
- **Cause:** `synchronous = NORMAL` does not sync a commit in WAL mode.
- **Fix:** `synchronous = FULL`.
- **Failed attempts:** None.
- **Test:** `test_revoked_token_stays_revoked_after_power_loss_with_sqlite`.
- **Cost:** One fsync for each SQLite commit. A 4 KiB write and fsync took 0.4 ms at the median of
  300 on the test machine.
