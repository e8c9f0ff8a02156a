# WI2: `read_pandas()` failed for a partition column among integer labels

- **Found by:** A model that tested the fixes to input.
- **Symptom:** `ValueError` for the label `site`.
- **Cause:** Since UL6's fix, an export says that all labels are integers.
- **Fix:** A partition column that the metadata lacks makes the labels text.
- **Failed attempts:** None.
- **Test:** `tests/files/test_pandas_round_trip.py`.
- **Cost:** None.
