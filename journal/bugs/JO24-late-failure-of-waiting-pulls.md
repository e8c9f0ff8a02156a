# JO24: Pulls that waited for a slot failed 7 s late

- **Found by:** the developers of an earlier release.
- **Symptom:** With `stall_timeout=20`, the last of 250 pulls failed 27.4 s after the source was
  killed.
- **Cause:** The wait was progress until the pull's own renewal failed, which is delayed by up to
  half of `stall_timeout`.
- **Fix:** The stall starts with the first failed call of any pull to that source. Relayed counts
  are limited like other relayed calls, so that an outage does not multiply them.
- **Test:**
  `tests/defects/test_time_limits.py::test_pulls_that_wait_for_a_slot_fail_within_stall_timeout`.
- **Cost:** None.
- **Still open:** The test's limit is 23 s. The last pull failed after 23.4 s, and after 33.7 s on a
  heavily loaded machine. Limiting all retries to 100 a second did not help there (39.0 s), and was
  not kept. The checkpoints and aborts of 250 stalled pulls are the next suspect.
