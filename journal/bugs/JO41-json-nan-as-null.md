# JO41: `--json` printed NaN and infinity as null

- **Found by:** A model that read the journal.
- **Symptom:** These floats could not be told from null. The time 24:00 printed as 00:00, and an
  offset with seconds was rounded, which moved the instant.
- **Cause:** JSON, Python's `time` and RFC 3339 lack these values.
- **Fix:** The floats print as `"NaN"`, `"Infinity"` and `"-Infinity"`, also in vectors. Such times
  are formatted from their integers.
- **Tests:** `test_json_distinguishes_floats_from_null`, `test_query_prints_exact_values`.
- **Cost:** A float column of a JSON result can have strings.
