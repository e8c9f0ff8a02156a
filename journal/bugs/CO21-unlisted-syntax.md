# CO21: Malformed and unlisted syntax runs

- **Found by:** A model that tested the connectors and SQL.
- **Symptom:** `x BETWEEN 1 5`, `IN (7,,3)`, `mod(x, 2, 3)`, `LIMIT 3 WHERE p` and similar text ran,
  also in deletes.
- **Cause:** sqlglot accepts many dialects and drops tokens that it cannot place. All checks looked
  at its syntax tree, which no longer has them.
- **Fix:** `expressions/grammar.py` checks the tokens against the documented grammar, with each
  function's name and argument count. Chained comparisons are refused, as in DuckDB. Overriding
  sqlglot's rules one by one would have left the unknown cases.
- **Failed attempts:** None.
- **Test:** `test_malformed_sql_is_refused`, and `tests/expressions/test_grammar.py`, which compares
  3,600 mutated expressions with DuckDB.
- **Cost:** One more linear pass over the tokens and the tree (not timed). A stored filter with
  unlisted syntax fails its next `refresh`, until a new `where` is passed.
