# JO22: pulls on slow links delayed the source's commands

- **Found by:** A model that measured overload, and one that tested time limits.
- **Symptom:** Beside six pulls from 3 onto 8 nodes at 10 Mbit/s, updates took 18 s.
- **Cause:** Each stream has a minimum receive window, so their sum filled the sender's egress
  queue, which a change crosses many times.
- **Fix:** Replies to small windows share a budget of queued bytes (`rpc/egress.py`). The slowest
  command then took 0.5 s. This needs Linux 5.4, and does not cover chunks with a large window, as
  just after a fast link slows down.
- **Failed attempt:** A stream that waited for the budget at first did not count toward the sender's
  slots, and a read took 2.7 s.
- **Test:** `test_small_commands_are_prompt_beside_pulls_on_slow_links`.
- **Cost:** Six pulls, in single runs without and with this fix and that of JO49: 5.8 and 5.1 s at
  10 Mbit/s, 5.0 and 4.9 s at 100, and 3.2 and 3.7 s at 1,000.
