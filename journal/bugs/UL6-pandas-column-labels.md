# UL6: Integer and tuple column labels came back as text

- **Found by:** A model that tested the clients.
- **Symptom:** `read_pandas()` returned the label 2025 as "2025", but only for a frame with a
  default index.
- **Cause:** `preserve_index=False` also omits the labels' types.
- **Fix:** They are recorded whenever a trial conversion restores the labels exactly.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** One more conversion of an empty frame.
