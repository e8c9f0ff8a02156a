# CO2: a one-column CSV file gained a null row

- **Found by:** A model that tested the connectors.
- **Symptom:** Three rows, one with an inch mark, loaded as four.
- **Cause:** The text after a wrong cut got a second line break.
- **Fix:** `CsvSplitter` finds the exact row ends; see CL7. A line break is added only if it is
  missing.
- **Tests:** `test_single_column_csv_gets_no_extra_row`.
- **Cost:** None.
