# FV8: a constant partition was omitted

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `year=2026/month=N/data/rows.csv` loaded without `year`.
- **Cause:** A constant directory above a plain one counted as an ancestor of the data set.
- **Fix:** Adjacent partition directories are kept together.
- **Tests:** `test_constant_partition_above_a_varying_one_is_loaded`.
- **Cost:** None.
