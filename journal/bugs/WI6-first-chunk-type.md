# WI6: The first chunk of an append kept its inferred type

- **Found by:** A model that tested the fixes to input.
- **Symptom:** A list of chunks was refused if the first had narrower decimals than the array.
- **Cause:** UL4's fix aligned only tables and later chunks.
- **Fix:** The first chunk is aligned with the array too.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** None.
