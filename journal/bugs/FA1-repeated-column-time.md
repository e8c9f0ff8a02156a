# FA1: A query that names one column many times took quadratic time

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** A CASE with 300 LIKE branches on 200 MB of strings timed out at 40 s. 0.4.0 takes 9
  s.
- **Cause:** The fix of AC1 counted every reference to a column as a copy, also in predicates. It
  split an extent into that many more slices, and each evaluated every expression, even beyond
  LIMIT.
- **Fix:** Only values that are in memory together count. A query without ORDER BY stops at its
  LIMIT.
- **Test:** `test_query_time_is_linear_in_the_predicates_on_one_column`.
- **Cost:** None. Hundreds of string results from one column, such as substrings, still count as
  whole copies.
