# FR1: One node's old store stops a new cluster of the same name

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** The other nodes reported a lost catalog, also after that node had stopped.
- **Cause:** The fix of JO2 took the identity from the store, and the node then fenced the new
  catalog as an empty replacement.
- **Fix:** An identity that only the store names is provisional until the catalog confirms it. A
  node with one fences no other catalog, and its error names `store_directory`.
- **Test:** `tests/operations/test_reused_stores.py`.
- **Cost:** Only a node with its state directory fences an empty replacement.
