# LK7: `deadline` does not bound the upload of keys

- **Found by** a model that tested pulls under link faults.
- **Symptom.** A pull with a million keys and `deadline=3` ends after 19 s at 20 Mbit/s.
- **Cause.** The upload precedes the record, which starts the timer. The client compares `deadline`
  only after an upload has failed (`client/transfers.py`, `client/keys.py`).
- **Fix.** The client aborts either upload at the deadline. The request carries the time that they took, and the
  record's timer starts there.
- **Remainder.** The record is written after the upload, so `cancel` and `list_transfers` do not know the pull
  until then. Interrupting the call cancels it. A record from the start would need the client's heartbeats.
- **Test.** `test_deadline_bounds_a_pull_on_slow_links` in `tests/transfer/test_link_faults.py`.
- **Cost.** None. `elapsed_seconds` now includes the upload.
