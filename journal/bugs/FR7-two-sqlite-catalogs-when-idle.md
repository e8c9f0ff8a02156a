# FR7: An idle cluster still gets two SQLite catalogs

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** OT8's case passed, but only because `recover` refused. After 12 idle seconds it left
  two catalogs.
- **Cause:** That of OT8.
- **Fix:** See OT8.
- **Test:** `tests/operations/test_deleted_sqlite_file.py`.
- **Cost:** See OT8.
