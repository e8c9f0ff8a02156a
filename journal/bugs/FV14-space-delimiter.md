# FV14: a space-delimited file with a quoted header was refused

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `--delimiter " "` failed with "Empty CSV file".
- **Cause:** The pattern of a quoted value took the delimiter as padding.
- **Fix:** There is no padding if the delimiter is a space.
- **Tests:** `test_space_delimited_file_loads`.
- **Cost:** None.
