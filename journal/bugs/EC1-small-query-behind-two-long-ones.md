# EC1: Two long queries blocked a small one of the same shape

- **Found by:** A model that tested the fixes to overload and pacing, and wrote this one.
- **Symptom:** After a short busy period on one or two cores, a query of 0.05 s took 3.4 to 10.2 s in 4
  of 6 runs.
- **Cause:** Since BC3's fix, one sample of the host's load set the class's limit to 2 until a query
  ended.
- **Fix:** A queue that is still short after 0.5 s is no burst, and starts. The query then took at most
  0.69 s in 5 of 5 runs. A user with over eight commands on the node still waits.
- **Failed attempts:** Counting only the class's own commands raised the limits to 8 during an overload.
- **Test:** `test_initial_limit_delays_a_short_queue_only_briefly`.
- **Cost:** One timer for each such waiter. The effect on BC3 was not measured.
