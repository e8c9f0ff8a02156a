# CO22: `--json` dropped one of two columns with one name

- **Found by:** A model that tested the connectors.
- **Symptom:** `SELECT min(x) AS x, max(x) AS x` printed one value. A repeated `--where` likewise
  kept only the last filter.
- **Cause:** The later value replaced the earlier one.
- **Fix:** A repeated column name gets an unused suffix. A repeated selection option is a usage
  error.
- **Tests:** `test_json_result_has_every_column`, and `tests/cli/test_exact_output.py`.
- **Cost:** None.
