# HI1: A pause of all nodes deletes a live client's pinned version

- **Found by:** A model that recorded histories under faults.
- **Symptom:** After a SIGSTOP of all nodes for 22 s, a pinned version raised `ArrayNotFoundError`.
  Staged writes share the code.
- **Cause:** Ages included the pause, so the first pass expired records before any lease was
  written.
- **Fix:** A record ages by at most 1 s between two readings of the expiry's clock. A failed catalog
  write now resets the ages, as a failed read did.
- **Failed attempts:** None.
- **Test:** `test_pinned_version_survives_a_pause_of_all_nodes`.
- **Cost:** A leader whose passes take over 1 s frees dead clients' records later.
