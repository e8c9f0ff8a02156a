# UC7: Three restarts of receivers failed pulls that waited for the cap

- **Found by:** a model that tested transfers.
- **Symptom:** With `node_mbit=1`, 3 of 10 pulls failed as stalled after three quick restarts of
  destination nodes.
- **Cause:** After three interruptions the coordinator ignored everything but seals, so that
  repeated work is no progress. That included waits, which repeat no work.
- **Fix:** A receiver whose wait for senders is growing, and has exceeded a sixth of `stall_timeout`
  since its start, resets the stall timer. Unsealed bytes alone still do not.
- **Test:** `tests/defects/test_capped_receiver_restarts.py`.
- **Cost:** A receiver in a crash loop keeps its pull running if it waits that long after each
  start.
