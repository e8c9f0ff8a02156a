# BL3: Filters as DuckDB prints them were refused

- **Found by:** A model that tested the clients.
- **Symptom:** `"year"("t") = 2026` raised "function year is not supported". Release 0.4.0 ran it.
- **Cause:** The grammar check gave a quoted identifier no name.
- **Fix:** A quoted name of a listed function is that function.
- **Failed attempts:** None.
- **Test:** `tests/expressions/test_quoted_functions.py`.
- **Cost:** None.
