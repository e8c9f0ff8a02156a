# WO2: The client retained the source of a finished write

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** A table stayed in memory after its `map` was written.
- **Cause:** UL12's fix remembered exhausted iterators.
- **Fix:** That of WO1.
- **Failed attempts:** None.
- **Test:** `test_write_releases_source_of_map`.
- **Cost:** None.
