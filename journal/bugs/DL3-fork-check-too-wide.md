# DL3: A forked child was refused for an import that it did not need

- **Found by:** A model that tested the fixes to clients.
- **Symptom:** A fork during another thread's first `to_parquet` made every read fail.
- **Cause:** BL5's check matched all submodules of six packages.
- **Fix:** It matches only the modules that the client imports.
- **Failed attempts:** None.
- **Test:** `test_child_of_an_importing_process_does_not_hang`.
- **Cost:** None.
