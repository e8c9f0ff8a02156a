# YI5: `2366-001` was refused

- **Found by:** A model that tested the fixes to input.
- **Symptom:** The load failed.
- **Cause:** XL8's check also replaced the digits of the year.
- **Fix:** It requires that day 365 is December 31.
- **Failed attempts:** None.
- **Test:** `tests/files/test_csv_loads.py`.
- **Cost:** None.
