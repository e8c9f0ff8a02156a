# OT18: Verification stops at the first damage

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A backup that could not be restored was listed without `error` after a failed
  verification.
- **Cause:** A damaged copy of the record raised before any file was read.
- **Fix:** Verification checks the files before it raises, with the shared count of copies (OP6).
- **Test:** `test_listing_shows_all_damage_after_verification` in
  `tests/backup/test_verification.py`.
- **Cost:** None beyond that of OP6.
