# FC7: A receiver that restarts during a refresh fails to load its ledger

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** A logged `ValidationError`. The refreshes succeeded.
- **Cause:** A copied link keeps its own metadata, which the ledger decoded as an entry.
- **Fix:** Objects with other metadata are skipped.
- **Failed attempts:** None.
- **Test:** `test_ledger_loads_beside_objects_with_other_metadata`. The finder's loop on real nodes
  was not repeated.
- **Cost:** None.
