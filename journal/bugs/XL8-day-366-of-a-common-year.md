# XL8: Day 366 of a common year loaded as January 1

- **Found by:** A model that tested the clients.
- **Symptom:** `2026-366` became 2027-01-01.
- **Cause:** Python's `strptime` wraps it.
- **Fix:** It is refused.
- **Failed attempts:** None.
- **Test:** `tests/files/test_csv_loads.py`.
- **Cost:** None.
