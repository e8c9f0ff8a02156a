# GT2: A takeover extended a queued pull's deadline by up to 300 s

- **Found by:** a model that read the fix of TL5.
- **Symptom:** After a recently restarted node took over, `elapsed_seconds` omitted the time in the
  queue.
- **Cause:** The pull at position n wrote its checkpoint every 2n seconds. A successor adds only the
  time for which it has seen that checkpoint. The stall timer was not affected, because the start
  and the end of a stall are written at once.
- **Fix:** A queued pull with a `deadline` writes its checkpoint as often as a running one. Without
  a deadline, `elapsed_seconds` can still omit that time, and an `is_stale` status can be that old.
- **Test:** `test_restarted_node_takes_over_a_queued_pull_with_its_age`.
- **Cost:** Such a pull writes one key every 1 to 2 s, in a transaction that its node's pulls share.
