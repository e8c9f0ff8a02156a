# CR7: Repair never commits beside continuous appends

- **Found by:** A model that tested the core under faults.
- **Symptom:** With etcd's replies to the leader delayed by 50 ms, rows kept one copy for as long as
  appends continued.
- **Cause:** The leader's transaction compares the current version, and an append always committed
  between its read and its write.
- **Fix:** After a lost attempt, repair, drains and rebalancing pause the array's commit queue until
  they have committed.
- **Failed attempts:** None.
- **Test:** `test_repair_finishes_beside_appends_if_leader_has_slow_catalog`.
- **Cost:** The array's writers wait for a few of the leader's round trips. A pause expires after 1 s;
  if that was too short, the next ones last up to 2 s and then 4 s. Two new messages.
- **Not changed:** A new pin through such a node also retries until it precedes an append. The tester
  saw one pull take 3.6 s for that reason.
