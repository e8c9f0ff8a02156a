# JO24: Pulls that waited for a slot failed 7 s late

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
  `tests/transfer/test_stall_timeouts.py::test_pulls_that_wait_for_a_slot_fail_within_stall_timeout`.
- **Cost:** A checkpoint can wait 0.1 s for others. With hundreds of streaming pulls, the status and
  the commit of one can be up to 4 s later.

## What used the margin

- A wait for a receiver's thread counted as progress for 1 s after the source's last response. It now
  counts only up to that response.
- A listing made one call and one catalog read for each running pull, and took up to 2 s with 250. It
  now makes one call to each coordinating node (the new endpoint `get_live_statuses`), and took up to
  0.4 s.
- Each abort had its own transaction, about 1 s for 250. They now share those of the checkpoints, so
  an abort can wait 0.1 s.

In eight runs on five cores of a busy machine, the last of 100 streaming pulls failed after 10.7 to
11.1 s, against 12.4 s before and a limit of 13 s.

With 250 pulls, seven runs then took 21.2 to 22.0 s and one took 23.5 s, against a limit of 23 s.
With [one thread for all streams](../one-stream-thread.md), ten runs took 21.0 to 21.7 s, seven of them on five idle
cores and three on four busy ones. The test is no longer expected to fail.
