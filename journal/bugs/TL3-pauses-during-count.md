# TL3: Three short pauses during a count failed a healthy pull

- **Found by:** a model that tested time limits.
- **Symptom:** The pull failed with "destination nodes failed 3 times without a sealed chunk" while
  the source was counting.
- **Cause:** Each receiver outage was an interruption, and after three a scan was no progress,
  although no outage made the source repeat it.
- **Fix:** Receiver outages count only once the pull has a plan.
- **Test:**
  `tests/transfer/test_stall_timeouts.py::test_count_survives_short_pauses_of_three_destination_nodes`.
- **Cost:** None.
