# WI5: A nullable integer partition came back as floats

- **Found by:** A model that tested the fixes to input.
- **Symptom:** After UL8's fix, `read_pandas()` changed 2**53 + 1.
- **Cause:** The column's pandas type was reset.
- **Fix:** It is kept if both types are integers.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** None.
