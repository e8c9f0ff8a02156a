# DE5: A node that opens the SQLite catalog on a full disk never retries

- **Found by:** A model that tested assumptions about disks, etcd and SQLite.
- **Symptom:** Commands still failed 20 s after space was freed.
- **Cause:** The first attempt's exception was kept, and raised by every later call.
- **Fix:** Each call opens the connection if none exists.
- **Failed attempts:** None.
- **Test:** `test_sqlite_catalog_opens_once_disk_has_space`.
- **Cost:** None.
