# CL8: a keys file under `day=mon/` also filtered on `day`

- **Found by:** A model that tested the clients.
- **Symptom:** `export --keys` returned one of two rows.
- **Cause:** A keys file was opened as a file to append.
- **Fix:** `open_keys_file` adds no partition columns.
- **Tests:** `test_keys_file_selects_by_its_own_columns`.
- **Cost:** None.
