# UL7: `read_pandas()` failed for some `ArrowDtype` columns

- **Found by:** A model that tested the clients.
- **Symptom:** Dictionary, vector and UUID columns raised `TypeError` or `NotImplementedError`.
- **Cause:** Arrow records dtype names that pandas cannot parse.
- **Fix:** Such names are not recorded.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** These columns come back with pandas' default types.
