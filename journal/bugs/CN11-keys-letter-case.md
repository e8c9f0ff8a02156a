# CN11: a CSV keys file with a header in another letter case matched nothing

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `LEVEL` with 0.1 found no row of the float32 column `level`.
- **Cause:** Types were found by exact name, so the key was a float64.
- **Fix:** Types are found in any letter case, as key columns are.
- **Tests:** `test_csv_keys_have_array_types_in_any_letter_case`.
- **Cost:** None.
