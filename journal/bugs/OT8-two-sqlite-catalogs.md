# OT8: With SQLite, `recover` leaves two live catalogs

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After the file was deleted and recovered, a user created through one node did not
  exist on the other.
- **Cause:** A node that was not restarted kept its connection to the deleted file.
- **Fix:** Each request compares the path's inode with the open file's, and reopens. A new database
  never shares the deleted one's `-wal` or `-shm` file.
- **Test:** `tests/operations/test_deleted_sqlite_file.py`, `tests/catalog/test_sqlite_file.py`.
- **Cost:** One `stat` call for each request. Nodes report a lost catalog as soon as the file is
  deleted.
