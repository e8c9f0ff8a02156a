# CO23: a usage error ignored `--json`

- **Found by:** A model that tested the connectors.
- **Symptom:** `--json --limit many` printed the usage as text.
- **Cause:** argparse reports errors before the arguments are known.
- **Fix:** `main` looks for `--json` first, and selects a parser that reports an
  `InvalidRequestError`.
- **Tests:** `test_usage_error_is_json`.
- **Cost:** None.
