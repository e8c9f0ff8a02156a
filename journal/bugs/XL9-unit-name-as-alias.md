# XL9: An alias such as `d` was refused after an interval

- **Found by:** A model that tested the clients.
- **Symptom:** `SELECT t + INTERVAL 1 DAY d` failed.
- **Cause:** The grammar refused every unit name after an interval.
- **Fix:** After a separate unit, a word that ends the output is an alias.
- **Failed attempts:** None.
- **Test:** `tests/query/test_syntax.py`.
- **Cost:** None.
