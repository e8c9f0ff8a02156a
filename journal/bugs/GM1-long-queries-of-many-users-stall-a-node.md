# GM1: Long queries of many users stall a node

- **Found by:** A model that tested the largest permitted requests.
- **Symptom:** Sixteen users each sent one query of 260 kB. Another user's short query reached its
  10 s timeout, and the node took 1.8 GB.
- **Cause:** The control process had a parser thread for each user, and each competes with the event
  loop for the GIL. A retry parsed its query again.
- **Fix:** Users take turns on one thread, and the result is cached. In one run on three shared
  cores, the same load then gave 1.0 s and 0.8 GB.
- **Test:** `test_long_queries_of_all_users_take_turns_on_one_thread`.
- **Cost:** A query above 4,096 characters waits for one such query of each other user, as it
  already did in the worker.
