# GT3: Pulls with long filters stalled while the source compiled them

- **Found by:** a model that tested slow links.
- **Symptom:** Of twelve simultaneous pulls with distinct filters of 3,000 `ILIKE` terms, seven
  failed "while accepting" at `stall_timeout=6`. On loaded cores, 150 terms had sufficed.
- **Cause:** Long filters are compiled in turns, and the call that pins the snapshot times out after
  1 to 3 s. The destination took that for an outage.
- **Fix:** After 0.4 s the source answers that it is still compiling, which counts as progress. It
  takes the pin afterward, so these calls write nothing. All twelve are accepted, within 13.4 s.
- **Test:** `tests/transfer/test_slow_compilation.py`.
- **Cost:** No format changes. The answer is an `OverloadedError`.
