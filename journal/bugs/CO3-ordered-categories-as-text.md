# CO3: `coalesce` and `CASE` make ordered categories compare as text

- **Found by:** A model that tested the connectors and SQL.
- **Symptom:** `coalesce(level, 'low') < 'medium'` deleted the `high` rows.
- **Cause:** The guard looked only at bare columns.
- **Fix:** It follows the results of `coalesce`, `nullif` and `CASE`. Casts and string functions
  return text, which may be ordered.
- **Failed attempts:** None.
- **Test:** `test_ordered_dictionary_is_never_compared_as_text`,
  `tests/query/test_ordered_dictionaries.py`.
- **Cost:** None.
