# JO49: a pull on slow links delayed the destination's commands

- **Found by:** The chaos checker, and a model that tested time limits.
- **Symptom:** Beside one pull from 8 onto 3 nodes at 2.5 Mbit/s, with JO22 fixed, the destination's
  appends took 10 s and its queries 6 s.
- **Cause:** The streams' windows filled the switch's queue before each receiver.
- **Fix:** A sender that measures over 25 ms of queueing delay keeps one slice in flight, and pauses
  in proportion to the delay. The slowest command then took 0.8 s.
- **Test:** `test_destination_commands_are_prompt_beside_a_pull_on_slow_links`, and with
  `--full-scale`, `test_main_job_on_slow_links_keeps_commands_prompt_while_a_sender_dies`. In one run
  of that on five cores (64 onto 24 nodes), the slowest of 680 commands took 1.1 s.
- **Cost:** See JO22. By design, a pull now also yields to other traffic that fills a slow link's
  queue.
