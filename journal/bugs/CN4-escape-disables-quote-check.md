# CN4: `--escape-character` disabled the quote check

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** Three rows with a missing quote loaded as one.
- **Cause:** The quote patterns had no escapes, and were skipped.
- **Fix:** The grammar of `CsvSplitter` includes escapes.
- **Tests:** `test_quotes_are_checked_with_escape_character`.
- **Cost:** None.
