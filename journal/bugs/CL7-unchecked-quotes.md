# CL7: an unclosed quote merged 100,000 rows

- **Found by:** A model that tested the clients.
- **Symptom:** A stray quote before the last chunk made the rest of the file one value, with exit
  code 0.
- **Cause:** Chunks were cut by the parity of their quotes. After a wrong cut, Arrow's sequential
  reader took over, and it checked no quotes.
- **Fix:** `CsvSplitter` matches the text against the grammar of a row, which gives the exact cut
  and finds malformed quotes. The second reader is gone.
- **Tests:** `test_load_refuses_unclosed_quote_before_last_chunk`, and a comparison with Python's
  strict parser in `tests/files/test_exact_csv.py`.
- **Cost:** One thread scans text that has quotes, at 550 MB/s in one measurement. With the
  checks of CO12, reading 1.2 GB of sample events on four cores took 4.9 s instead of 2.2 s.
