# JO50: A listing beside retention showed a false error

- **Found by:** a chaos run's logs; a model that tested retention reproduced it.
- **Symptom:** A listing reported missing files of a backup that was being deleted.
- **Cause:** A listing holds no lock, and checked files after it had read the records.
- **Fix:** A deletion removes all records before any file. So a listing reads the records again
  before it reports an error, and omits a backup that is gone.
- **Tests:** `test_listing_beside_retention_shows_no_error` in
  `tests/backup/test_retention.py`.
- **Cost:** One more directory listing for each backup with an error.
