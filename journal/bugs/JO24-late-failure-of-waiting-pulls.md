# JO24: Pulls that waited for a slot failed 7 s late (open on saturated cores)

- **Found by:** the developers of an earlier release.
- **Symptom:** With `stall_timeout=20`, the last of 250 pulls failed 27.4 s after the source was
  killed.
- **Cause:** The wait was progress until the pull's own renewal failed, which is delayed by up to
  half of `stall_timeout`. Each pull also retried, polled and wrote checkpoints on its own timers,
  which saturated the coordinator's event loop.
- **Fix:** The stall starts with the first failed call of any pull to that source. A node's
  checkpoints share transactions. During an outage, retries and relayed calls are limited for the
  whole node. Beyond 32 streaming pulls, receivers that get no bytes are polled less often.
- **Failed attempts:** Limiting all retries to 100 a second, with no other change.
- **Test:** `tests/transfer/test_shared_load.py`, and
  `tests/defects/test_time_limits.py::test_pulls_that_wait_for_a_slot_fail_within_stall_timeout`.
- **Cost:** A checkpoint can wait 0.1 s for others. With hundreds of streaming pulls, the status and
  the commit of one can be up to 4 s later.
- **Still open:** The test's limit is 23 s. Three runs on five cores of a busy machine took 21.5 to
  22.7 s, against 22.7 to 24.4 s before. In the one that was traced, every timer fired by 20.6 s, and
  the aborts and the listing took the rest. With four or five platforms on those cores it took up to
  40 s, and pulls also failed before the kill.
