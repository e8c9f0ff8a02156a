# VL4: A Parquet export wrapped a nested `date64`

- **Found by:** A model that tested clients and values.
- **Symptom:** 2^31 days or more inside a list or struct became a negative date.
- **Cause:** The check of [CQ4](CQ4-date64-exports.md) skipped nested columns, in which nodes refuse only partial days.
- **Fix:** It checks every leaf.
- **Failed attempts:** None.
- **Test:** `test_export_refuses_time_that_it_would_change[list]` and `[struct]`.
- **Cost:** Two casts of each such leaf.
