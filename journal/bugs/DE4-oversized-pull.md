# DE4: A pull within the limits fails at 100%, or never ends

- **Found by:** A model that tested assumptions about dependencies.
- **Symptom:** With 0.7 to 1.4 MB of column names and filter, a pull moved every row and then
  failed. Just under 1.4 MB it never ended.
- **Cause:** The commit's transaction holds the request twice, and only the first record was known
  to fit.
- **Fix:** A request above 512 KiB is refused at once, with its size and the limit.
- **Failed attempts:** None.
- **Test:** `test_accepted_pull_fits_in_commit_transaction`,
  `test_pull_ends_although_its_record_nears_transaction_limit`.
- **Cost:** Requests from 512 KiB to about 0.65 MB, which could succeed with a small schema, are now
  refused. FA4 raises the limit.
