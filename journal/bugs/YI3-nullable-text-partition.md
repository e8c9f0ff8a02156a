# YI3: A nullable text partition lost its pandas type

- **Found by:** A model that tested the fixes to input.
- **Symptom:** `string` came back as `str`.
- **Cause:** XL3's fix read the wrong field of the metadata.
- **Fix:** It reads `numpy_type`.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** None.
