# TL5: 700 idle queued pulls stopped writes on both clusters

- **Found by:** a model that tested time limits.
- **Symptom:** Updates took up to 76 s, and some queued pulls failed.
- **Cause:** Each queued pull rewrote its pin and its checkpoint every 2 s, and each renewal read
  all pins. Each takeover probe also read every record.
- **Fix:** A node's queued pulls share one read-only `list_queue` call. A pull at position n writes
  every 2n seconds, or every 300 s if that is less. A probe makes one range read. Updates took at
  most 0.2 s.
- **Test:** `tests/overload/test_time_limits.py::test_small_commands_are_prompt_beside_queued_pulls`.
- **Cost:** A queued pin of a destination that never returns lasts up to 300 s longer, and a revoked
  grant fails a queued pull only at its next renewal or its turn. `list_queue` is new; with an older
  source, each pull polls by renewal.
