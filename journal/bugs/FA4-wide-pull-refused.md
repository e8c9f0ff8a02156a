# FA4: A pull of 9,500 columns with 58-byte names was refused

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** InvalidRequestError for a request of 570 kB, which 0.4.0 commits.
- **Cause:** The limit of DE4 assumed two uncompressed copies of the request in the commit, but the
  transfer's record is compressed.
- **Fix:** A request may have 700,000 bytes, half of a transaction, if its uncompressed and
  compressed forms together fit in 1 MiB.
- **Tests:** `test_pull_accepts_most_columns_of_a_wide_array`, `test_largest_pull_can_be_refreshed`.
- **Cost:** A request above 512 KiB that compresses poorly is still refused.
