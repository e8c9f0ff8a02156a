# UC10: The takeover of a long queue stalled both clusters

- **Found by:** a model that tested transfers.
- **Symptom:** After a restart of the coordinator of 400 to 500 queued pulls, a small update took
  5.3 to 8.2 s.
- **Cause:** Three watchers started all takeovers at once, and each successor wrote both catalogs as
  if its pull were first in the queue.
- **Fix:** A node takes over the running pulls first, and then the queued ones in order, four at a
  time. A successor inherits its position.
- **Test:** `tests/transfer/test_queue_bursts.py` and `tests/transfer/test_queue_takeover.py`,
  whose slowest update in 12 runs on five cores took 0.4 s.
- **Cost:** The end of a long queue is without a coordinator for longer.
