# CL14: some exports could not be appended

- **Found by:** A model that tested the clients.
- **Symptom:** `load` refused `.parquet.gz`, `.arrow.zst`, and a TSV file with commas in its header
  and rows.
- **Cause:** These formats need random access. The delimiter check ignored the array.
- **Fix:** `export` refuses those suffixes. The check is skipped if the header has the array's
  names.
- **Tests:** `test_export_can_be_appended`.
- **Cost:** None.
