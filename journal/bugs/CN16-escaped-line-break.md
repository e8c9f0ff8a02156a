# CN16: an escaped line break lost the start of its value

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** It took an escaped line break in the first column, at the end of a chunk.
- **Cause:** The row that verified each cut absorbed the text, and was dropped.
- **Fix:** `CsvSplitter` finds the exact row ends; see CL7.
- **Tests:** `test_escaped_line_break_at_chunk_end_keeps_value`.
- **Cost:** None.
