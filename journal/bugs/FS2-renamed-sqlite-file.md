# FS2: Renaming the SQLite file for a moment breaks the catalog

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** Commands and `recover` failed with "disk I/O error". 0.4.0 passes.
- **Cause:** OT8's fix deleted the write-ahead log of a file that still existed under another name.
- **Fix:** A node moves the log into the old file before it opens the new one.
- **Failed attempts:** None.
- **Test:** `test_sqlite_catalog_survives_temporary_rename`.
- **Cost:** None.
