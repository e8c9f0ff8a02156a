# CL15: ordinary sets of files were refused

- **Found by:** A model that tested the clients.
- **Symptom:** Whole and then fractional seconds, `A17` and then `17`, or categoricals of different
  sizes gave exit code 2.
- **Cause:** Only numbers were widened, and schemas had to be identical.
- **Fix:** CSV dates and timestamps widen, and a column that is text in one file is text in all.
  Later files are compared as appends are: by name, and in any form of strings. A column of type
  null gets its type from another file.
- **Tests:** `test_load_widens_types_across_files`,
  `test_load_accepts_categoricals_of_different_sizes`, and `tests/files/test_exact_inputs.py`.
- **Cost:** None.
