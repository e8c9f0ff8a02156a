# CO4: `date_trunc` ignores its zone argument

- **Found by:** A model that tested the connectors and SQL.
- **Symptom:** `date_trunc('day', time, 'Asia/Tokyo')` truncated in the column's zone, so a delete
  removed other rows.
- **Cause:** sqlglot's builder dropped the third argument.
- **Fix:** The grammar check of CO21 counts the arguments of every function.
- **Failed attempts:** None.
- **Test:** `test_date_trunc_applies_or_refuses_time_zone`.
- **Cost:** None.
