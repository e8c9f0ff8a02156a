# WI3: A pivot table with margins lost its column levels

- **Found by:** A model that tested the fixes to input.
- **Symptom:** Its labels came back as the text of tuples.
- **Cause:** UL6's fix dropped all levels if one was not restored exactly.
- **Fix:** Levels that are equal as text are kept too.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** None.
