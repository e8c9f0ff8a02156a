# WO4: A running write with one replica fails after a drain and removal (open)

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** The write fails without effect.
- **Cause:** The writer sends rows to the node until its next renewal, after the drain has listed
  them. Moving an extent asks only its listed holders.
- **Fix:** None yet. A draining worker should refuse new extents, and an extent that cannot move
  should stay for the commit's search.
- **Failed attempts:** None.
- **Test:** `tests/defects/test_operator_variants.py`.
- **Cost:** None.
