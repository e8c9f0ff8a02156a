# CN15: `load` dropped a line feed from quoted text

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** One CRLF of an appended export became CR.
- **Cause:** Arrow's sequential reader skips a line feed that starts a block after a carriage
  return, even inside quotes.
- **Fix:** That reader is no longer used. `CsvSplitter` finds the exact row ends; see CL7.
- **Tests:** `test_appended_csv_export_keeps_line_breaks`.
- **Cost:** None.
