# MJ1: Aggregates of the newest rows wait 35 s beside pulls

- **Found by:** The full-size run of `benchmarks.real_size`, on 100 machines. A model that profiled the
  worker reproduced it on one node.
- **Symptom:** Beside a 3 TB pull, aggregates of a hot shard took 3.2 s at p50 and 35 s at p99, while no
  machine was saturated. On one node at 80% of its capacity, their p99 beside pulls was 16 to 23 s.
- **Cause:** Three things together. Each short task returned to the worker, so scans saturated with cores
  idle. Senders bypass the scheduler, and took half of that capacity. The admission queue then served
  its newest command first, and its oldest only after 30 s.
- **Fix:** Queries and counts run [long, preemptible tasks](../preemptible-scans.md), each in a process
  of its own. A sender yields its core to a scan. The oldest command goes first, unless its process sheds
  load. Nodes report the waits for admission.
- **Failed attempts:** Three earlier forms of the senders' throttle, and a strict order of arrival. The
  decision file has their figures.
- **Test:** `tests/scan/test_preemption.py`, `test_preempted_answers.py`, `tests/bulk/test_throttling.py`,
  `test_backlog_order` and `test_late_command_goes_first_unless_its_process_sheds`. The latency is in
  `python -m benchmarks.hot_shard`: 0.9 to 1.5 s at p99. **The full-size case is still open:**
  [with the shard's owner lost](../where-time-goes.md#beside-commands-with-a-source-lost), one worker saturated and a sixth of the scans failed.
- **Cost:** Beside scans at 80% of a node's capacity, pulls from it run at 1.3 to 2.1 a second instead of 2.8
  to 3.4. A leader keeps up to 0.26 s of work that no other holder can take, instead of 0.05 s. The new order
  lowers the goodput of `benchmarks.overload` by 0 to 17%, which still meets its targets.
- **A local attempt at the open case:** `test_aggregates_are_prompt_beside_twelve_pulls` also pauses one of three source nodes. In three runs, aggregates
  then took at most 0.72 s, so it does not show the bug, and is not expected to fail.
