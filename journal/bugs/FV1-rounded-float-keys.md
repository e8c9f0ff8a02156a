# FV1: float keys in CSV omitted rows

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** The key `48.8583701` did not find the float32 row that was loaded from the same text.
- **Cause:** The fix of CO26 made every rounded key null.
- **Fix:** A float key is null only after overflow, underflow or a change of an integer.
- **Tests:** `test_csv_key_matches_the_row_loaded_from_it`.
- **Cost:** None.
