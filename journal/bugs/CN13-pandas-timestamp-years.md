# CN13: a pandas timestamp outside the years 1 to 9999 was stored in 1972

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A list with a timestamp of the year 20000 or 0 read back as 1972.
- **Cause:** Arrow reads a pandas scalar through its `datetime` base class.
- **Fix:** The fix of CO11 refuses such a scalar. Three related inputs now load and read back: a
  list of `datetime64` days with `None`, a struct Series with a null or an offset, and a `crosstab`
  with categorical or boolean labels. Arrow restored the label `False` as `True`, so those labels
  stay text.
- **Tests:** `test_list_of_pandas_timestamps_keeps_years`, `test_nulls_and_offsets_are_accepted`,
  `test_crosstab_keeps_distinct_column_labels`.
- **Cost:** None.
