# X9: CSV exports with rows above 4 MiB could not be appended

- **Found by:** A model that compared the documents.
- **Symptom:** The manual promised both that limit and that every export can be appended.
- **Cause:** A row had to fit in one block.
- **Fix:** A chunk grows to the end of its row. `load` accepts rows of 128 MiB, and `export` refuses
  longer ones.
- **Tests:** `test_row_that_is_longer_than_a_block_loads`,
  `test_export_and_load_have_the_same_row_limit`.
- **Cost:** A CSV export copies its text once more.
