# CO7: `least` and casts bypass the guard against times without an offset

- **Found by:** A model that tested the connectors and SQL.
- **Symptom:** Beside a column in Asia/Tokyo, `time < least('2026-01-02', now())` compared with
  midnight in UTC, and deleted later rows.
- **Cause:** Only constants carried the `assumes_utc` flag.
- **Fix:** Every cast that adds a zone sets the flag, and every expression whose result has a zone
  keeps it. Two related gaps are closed: a cast to `TIMESTAMPTZ` keeps the operand's zone, and
  `date_trunc('day', now())` is guarded like `current_date`.
- **Failed attempts:** None.
- **Test:** `test_time_without_offset_is_refused_beside_local_zone`,
  `test_time_without_offset_is_refused_next_to_a_zoned_column`.
- **Cost:** `SELECT ts::TIMESTAMPTZ` has the column's zone instead of UTC. The instants are the
  same.
