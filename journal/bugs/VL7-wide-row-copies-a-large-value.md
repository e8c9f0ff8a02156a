# VL7: A change in a wide row copied a large value of another column

- **Found by:** A model that tested clients and values.
- **Symptom:** With 303 columns, an upsert of 200 kB beside a value of 110 MiB raised
  `InsufficientMemoryError` on a node that was 75% full.
- **Cause:** [LM4](LM4-small-change-copies-large-value.md) splits an extent if a changed block exceeds its column's share of 48 MiB,
  here 166 kB.
- **Fix:** The extent must also exceed 48 MiB without its unchanged blocks of over 48 MiB, whose large
  value a split would only copy.
- **Failed attempts:** None.
- **Test:** `test_upsert_in_a_wide_row_copies_no_large_value`.
- **Cost:** Such a change verifies the unchanged blocks, as the split did.
