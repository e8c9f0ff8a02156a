# UL10: `load --type` stored an unknown time zone

- **Found by:** A model that tested the clients.
- **Symptom:** Converting the rows to Python then failed.
- **Cause:** The zone was never looked up.
- **Fix:** It is, and an unknown one is refused.
- **Failed attempts:** None.
- **Test:** `tests/files/test_csv_arguments.py`.
- **Cost:** None.
