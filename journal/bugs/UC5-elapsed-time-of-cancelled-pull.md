# UC5: A pull that was cancelled in the queue recorded too little time

- **Found by:** a model that tested transfers.
- **Symptom:** `elapsed_seconds` was 0.02 after 12 s in the queue.
- **Cause:** The cancellation copied the checkpoint, which a queued pull writes as rarely as every
  300 s.
- **Fix:** It asks the coordinator of a queued pull, and uses the checkpoint only without an answer.
- **Test:** `tests/defects/test_queued_cancellation.py`.
- **Cost:** The cancellation waits up to 1.5 s for a silent coordinator.
