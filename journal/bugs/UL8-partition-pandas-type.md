# UL8: `read_pandas()` failed after loading partitions of a `Float64` column

- **Found by:** A model that tested the clients.
- **Symptom:** The column loaded as text, and its conversion to pandas raised.
- **Cause:** The files' pandas metadata still named the original type.
- **Fix:** A partition column's pandas type is reset.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** None.
