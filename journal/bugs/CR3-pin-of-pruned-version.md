# CR3: `pin_version` succeeds on a version whose blocks were freed

- **Found by:** A model that tested the core under faults.
- **Symptom:** A client that paused inside `pin_version` got a pin whose reads reported lost rows.
- **Cause:** A retired version that only pulls hold keeps only their slices. Only pulls checked that
  before pinning it.
- **Fix:** Every new pin on a retired version that has other pins must be covered by one of them.
  `pin_version` then pins the current version.
- **Failed attempts:** None.
- **Test:** `test_pin_of_paused_client_is_readable_beside_a_pull`.
- **Cost:** Pinning a retired version lists the pins once.
