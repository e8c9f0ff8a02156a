# CO8: `--timestamp-format` dropped zones and swapped fields

- **Found by:** A model that tested the connectors.
- **Symptom:** `%Z` dropped `EST`, ISO weeks gave 1900, and `%Y-%d-%m` was ignored.
- **Cause:** Arrow's `strptime` ignores directives, and its inference tries ISO dates and integers
  first.
- **Fix:** `TimeParser` uses Python's `strptime`, before other types. It refuses directives without
  effect, and text to which two formats give different times. `%Z` matches only UTC and GMT. The
  formats also apply to date columns.
- **Tests:** `test_timestamp_format_applies_or_fails`, and `tests/files/test_exact_csv.py`.
- **Cost:** Each distinct time of a chunk that is not ISO 8601 is parsed in Python, on one core.
