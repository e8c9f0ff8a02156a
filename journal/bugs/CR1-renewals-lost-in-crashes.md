# CR1: One node that crashes repeatedly deletes a live client's pinned version

- **Found by:** A model that tested the core under faults.
- **Symptom:** With the client's node restarted every 4 s, a pinned version raised
  `ArrayNotFoundError`.
- **Cause:** The node acknowledged renewals from memory, and wrote them 4 s later.
- **Fix:** It answers only if this process has written that client's lease in the last 8 s, and
  writes it at once otherwise. If it cannot, the client changes nodes.
- **Failed attempts:** None.
- **Test:** `test_pin_survives_repeated_crashes_of_one_node`.
- **Cost:** One more catalog write when a client opens its first handle. Concurrent clients share
  it.
