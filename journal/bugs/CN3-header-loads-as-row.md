# CN3: the header of a one-column CSV file loaded as a row

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** It took an empty line before the header.
- **Cause:** The header was found twice, once with empty lines ignored and once without.
- **Fix:** `CsvSplitter` removes skipped lines and empty lines before the header, for every pass.
- **Tests:** `test_header_of_single_column_csv_is_not_a_row`.
- **Cost:** None.
