# UC5: A pull that was cancelled in the queue recorded too little time

- **Found by:** a model that tested transfers. A model that tested the core found the remainder.
- **Symptom:** `elapsed_seconds` was 0.02 after 12 s in the queue. A stale status had the same figure.
- **Cause:** The cancellation copied the checkpoint, which a queued pull writes as rarely as every
  300 s. A successor that had just started did not know the checkpoint's age either.
- **Fix:** The cancellation asks the coordinator. Without an answer it adds the checkpoint's age, as
  a takeover does. A node that did not see the write takes the age from the wall clocks, up to the
  write interval. A `deadline` never depends on that estimate. The stale status of a queued pull has
  the same estimate, and a handle keeps the lowest `queue_position` that it has seen.
- **Failed attempts:** Asking the coordinator alone still gave 0.02 if it had just been paused or
  killed, or the cluster restarted.
- **Test:** `tests/transfer/test_queued_cancellation.py` and `tests/transfer/test_elapsed_time.py`.
- **Cost:** The cancellation waits up to 1.5 s for a silent coordinator. The estimate includes clock
  skew, and omits the part of a whole cluster's downtime that exceeds the write interval.
