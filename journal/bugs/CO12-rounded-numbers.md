# CO12: long numbers were rounded without a warning

- **Found by:** A model that tested the connectors.
- **Symptom:** `9007199254740993` was appended as an even number, and `99999999999999.99` lost a
  cent.
- **Cause:** Only inferred columns were checked, with a pattern of 19 characters.
- **Fix:** Every float column is compared with its text. A changed whole part makes an inferred
  column text, and is an error for a given type. Other rounding, underflow included, gives the
  warning.
- **Tests:** `test_load_warns_about_rounded_numbers`,
  `test_restarted_load_warns_about_rounded_numbers`, and `tests/files/test_exact_csv.py`.
- **Cost:** A chunk with float32, float16 or numbers of 16 digits is parsed twice, and its floats
  are formatted.
