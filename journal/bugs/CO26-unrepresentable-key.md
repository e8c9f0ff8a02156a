# CO26: a keys file failed on an unrepresentable key

- **Found by:** A model that tested the connectors.
- **Symptom:** A key with milliseconds failed against a column of seconds.
- **Cause:** Keys were cast to the array's types.
- **Fix:** Typed files are not cast. In CSV, a valid number or time that the type cannot hold
  becomes null, which matches nothing.
- **Tests:** `test_unrepresentable_key_in_file_matches_nothing`,
  `test_unrepresentable_csv_key_is_null`.
- **Cost:** None.
