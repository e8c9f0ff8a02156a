# DE6: One wrong clock reading expires a transfer ID

- **Found by:** A model that tested assumptions about dependencies.
- **Symptom:** A pull that a host with a clock 31 days behind accepted lost its ID at the next pass.
  Repeating it revived a dropped array.
- **Cause:** Expiry compared two wall clocks.
- **Fix:** A record must also be older than seven days of monotonic time, which successive leaders
  add up in the catalog.
- **Failed attempts:** None.
- **Test:** `test_transfer_id_survives_clock_correction`,
  `tests/catalog/test_transfer_retention.py`.
- **Cost:** One new catalog key, written every ten minutes while any transfer is recorded.
