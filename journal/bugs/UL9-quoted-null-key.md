# UL9: A keys file from pandas with a null was refused

- **Found by:** A model that tested the clients.
- **Symptom:** `--keys` failed on the `""` that pandas writes for null in a file with one column.
- **Cause:** A quoted empty field is the empty string.
- **Fix:** In such a file it is null, unless the array's column is text.
- **Failed attempts:** None.
- **Test:** `tests/files/test_csv_arguments.py`.
- **Cost:** None.
