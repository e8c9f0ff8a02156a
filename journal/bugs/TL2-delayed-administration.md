# TL2: A delayed request restores an old limit, or cancels a later retry

- **Found by:** A model that tested time limits.
- **Symptom:** An abandoned `limit_destination` or `cancel` took effect after newer calls.
- **Cause:** These requests had no identity. Changes of users and grants had one, but recorded only
  successes.
- **Fix:** They all commit under the fence of TL1, as do `cancel_outbound`, drains and
  `remove_node`.
- **Failed attempts:** None.
- **Test:** `test_last_destination_limit_stays_in_effect`,
  `test_cancel_of_a_failed_transfer_does_not_cancel_its_retry`.
- **Cost:** One more catalog read for each cancellation and each change of a user.
