# FR2: Deleting an old store does not make its node usable

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** The node still reported a lost catalog after the documented deletion of
  `store_directory`.
- **Cause:** The fix of JO2 copied the store's identity into the new state directory.
- **Fix:** A provisional identity (see FR1) is not saved there.
- **Test:** `tests/operations/test_reused_stores.py`.
- **Cost:** None.
