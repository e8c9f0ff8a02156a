# CO14: Parquet page checksums were not verified

- **Found by:** A model that tested the connectors.
- **Symptom:** A flipped bit in a page with a CRC loaded as another value.
- **Cause:** Arrow verifies them only on request.
- **Fix:** `load` requests it.
- **Tests:** `test_load_verifies_parquet_page_checksums`.
- **Cost:** A CRC of each page that has one.
