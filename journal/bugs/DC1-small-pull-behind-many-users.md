# DC1: a small pull waited behind the long pulls of many other users

- **Found by:** A model that tested the fix of ZH1.
- **Symptom:** Beside 60 capped pulls of 30 users, another user's pull of a 10-row array took 7.8 to
  12.6 s, and failed with a `deadline` of 3 or 5 s.
- **Cause:** Since the fix of ZH1, every pull waited for the shared slots once six pairs of user and
  size used them, whatever the size of its array.
- **Fix:** In that state, up to four pulls start in a separate pacer, if their size class is below all
  classes in the shared one.
- **Failed attempts:** Granting them further slots of the shared pacer was as fast, but each pull that
  ended postponed the expiry of the other slots. Beside two small pulls a second, 17 of 60 long pulls
  had started after 12 s of virtual time, instead of all. Four further slots for each size class
  brought ZH1 back for 300 pulls of five classes: an update took 10 and 16 s, and 26 pulls failed in
  one run. With the final rule it took 2.4 and 3.2 s, and 2.9 s without any, on a less busy machine.
- **Tests:** `test_few_pulls_of_smaller_arrays_bypass_the_shared_slots` and
  `test_small_pulls_and_many_long_ones_do_not_delay_each_other` in `tests/transfer/test_pacing.py`.
- **Cost:** A node can start four more pulls. A burst of one class is unaffected.
- **Later:** The pacers and their bypass are gone. In the [node's queue](../command-queue.md), each user's
  pull starts at once: `test_long_pulls_delay_no_other_user_or_filter`.
