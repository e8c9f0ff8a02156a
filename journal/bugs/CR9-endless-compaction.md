# CR9: An array of only NaN and null is compacted without end

- **Found by:** A model that tested the core under faults.
- **Symptom:** An idle cluster wrote a new version record every second.
- **Cause:** Such a column's bounds had no flag, like bounds that were never measured, which compaction
  adds by rewriting the extent.
- **Fix:** Measured bounds that have no other flag get the flag `MEASURED`.
- **Failed attempts:** None.
- **Test:** `test_compaction_ends_for_column_of_nan_and_null`.
- **Cost:** Manifests use one more flag bit. Such an extent from an earlier release is rewritten once.
