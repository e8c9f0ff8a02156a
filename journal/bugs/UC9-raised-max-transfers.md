# UC9: Raising max_transfers failed most queued pulls and froze the source

- **Found by:** a model that tested transfers.
- **Symptom:** After `max_transfers` rose from 0 to 300, 237 of 300 queued pulls failed, and a small
  update on the source took 25.5 s.
- **Cause:** All admissions compared one key, and each loser decoded all of the destination's pins
  again on the event loop.
- **Fix:** A node combines its concurrent admissions for a destination: one read and one transaction
  serve up to 50 pins.
- **Test:** `tests/transfer/test_queue_bursts.py` and `tests/transfer/test_queue_admission.py`,
  whose slowest update in 12 runs on five cores took 0.5 s.
- **Cost:** None.
