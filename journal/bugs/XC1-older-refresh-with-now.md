# XC1: An older refresh undid a later one whose filter reads the clock

- **Found by:** A model that tested the core.
- **Symptom:** A retried refresh with `time <= now()` committed 7 rows over the 9 of a later
  refresh.
- **Cause:** Two pulls of one source version counted as equal, but their times differ.
- **Fix:** If the filter reads the clock, pulls are ordered by the catalog revisions of their first
  attempts.
- **Failed attempts:** Ordering them by their times caused YP1, and missed YP3.
- **Test:** `tests/transfer/test_refresh_time_order.py`.
- **Cost:** The older of two such overlapping refreshes fails, even if their rows are equal.
