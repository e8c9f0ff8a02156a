# ZH1: The queued pulls of many users all started at once

- **Found by:** A model that checked histories.
- **Symptom:** After `max_transfers` rose, 14 of the 300 pulls of 20 users failed as stalled, and an
  update took 15.6 s. With one user, all committed.
- **Causes:**
  - Start slots were per node and user, so the limit of XC6 never applied.
  - That limit counted only the pulls that had or awaited a slot. Pulls that arrived over several
    seconds lost their slots after 2 s, and never formed a long queue.
  - All admitted pulls renewed their pins at once. Up to 833 of those calls timed out in one run.
    In another, 109 pulls were still `queued` after 30 s.
- **Fix:** Two users at a time have their own slots, and all further users take turns in a third set.
  A pull counts toward XC6's limit for 10 s after its slot expires. A node renews eight queued pins
  at a time, after which 35 calls timed out. Neither wait is a stall while the source answers.
- **Failed attempts:** Shared slots alone, with an immediate start for up to 16 users, still had 232
  pulls streaming after 45 s, and an update took 14 s. With an immediate start for ten users, and
  all slots of the first two, about 50 pulls started at once and few ended for 10 s. One of five runs
  then did not commit all pulls within 75 s.
- **Tests:** `test_many_users_share_the_slots_of_a_node`, `test_bursts_do_not_delay_another_user` and
  `test_pulls_of_many_users_wait_for_shared_slots` in `tests/transfer/test_pacing.py`, and
  `tests/transfer/test_many_user_admission.py` with `--full-scale`.
- **Cost:** If four or more users start pulls through one node at once, the third and later ones
  share slots. With more than eight, even a user's only pull can wait for its turn. No limit covers a
  whole cluster.
- **Later:** The [node's queue](../command-queue.md) replaced the pacers. The slowest update then took 2.0 to 3.5 s on four cores,
  and the test allowed 5 s (KA75). With [one thread for all streams](../one-stream-thread.md) it takes 1.3 to 1.6 s, in four runs on
  five idle EPYC cores. The test now requires the promised 2 s.
