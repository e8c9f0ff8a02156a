# VA5: A query returns the invalid time 24:00

- **Found by:** A model that tested values and answers.
- **Symptom:** `SELECT coalesce(closing_time, '24:00')` returned a table that Arrow rejects.
- **Cause:** Only assignments validated times of day.
- **Fix:** Query outputs pass the same validation.
- **Failed attempts:** None.
- **Test:** `test_query_never_returns_the_time_24_00`.
- **Cost:** One pass over each computed time-of-day column.
