# BL6: A CSV file with several empty columns at its right edge was refused

- **Found by:** A model that tested files.
- **Symptom:** `id,city,,,` raised "column 3 has no name", even with `--columns`.
- **Cause:** Several blank names were taken for a title line.
- **Fix:** Blank names at the end whose columns are empty are omitted. A value in such a column is still
  an error.
- **Failed attempts:** None.
- **Test:** `tests/files/test_padded_csv.py`.
- **Cost:** None.
