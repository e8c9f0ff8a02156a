# UC7: Three restarts of receivers failed pulls that waited for the cap

- **Found by:** a model that tested transfers.
- **Symptom:** With `node_mbit=1`, 3 of 10 pulls failed as stalled after three quick restarts of
  destination nodes.
- **Cause:** After three interruptions the coordinator ignored everything but seals, so that
  repeated work is no progress. That included waits, which repeat no work.
- **Fix:** A receiver whose requests are deferred resets the stall timer. Unsealed bytes alone do
  not. After three outages of one node without a sealed chunk, each further outage of that node
  revokes the time that its waits had gained.
- **Failed attempts:** Counting only waits above a sixth of `stall_timeout`. With a receiver that was
  killed every 5.5 s and `stall_timeout=8`, three of ten pulls still ran without a row after 38 s.
  They now fail at the fifth kill.
- **Test:** `tests/transfer/test_capped_receiver_restarts.py`, `tests/transfer/test_crash_loops.py`.
- **Cost:** Two optional fields in the checkpoint. A crash loop ends a waiting pull at its fourth
  outage at the earliest.
