# JO39: text after a closing quote loaded

- **Found by:** A model that read the journal.
- **Symptom:** `"large" nut` loaded without its quotes if an inch mark came earlier in the file.
- **Cause:** As for CL7.
- **Fix:** `CsvSplitter` finds the exact row ends; see CL7. CO12 covers rounded numbers.
- **Tests:** `test_text_after_closing_quote_fails`.
- **Cost:** As for CL7.
