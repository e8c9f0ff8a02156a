# BC3: Small commands timed out for 45 s after an overload on saturated cores

- **Found by:** A model that tested the core, with `python -m chaos local --profiles overload` on five
  cores. The profile asks for six, and its workload alone used about four.
- **Symptom:** After a burst of 10 s, commands on unrelated arrays of 100 rows reached their timeout of
  20 s for about 45 s more.
- **Causes:** The burst's backlog needs about 110 s of CPU time, so it lasts up to a minute. Meanwhile a
  worker's thread waits long for the GIL, because its holder waits for a core.
  1. The locks of the arena and of the payload budget formed the convoy that `locks.py` describes. Up
     to 23 threads of one worker waited for the arena. Each allocation takes that lock once more than
     in 0.4.0.
  2. A class of queries started with a limit of 8, which fell by one for each query that ended. The
     first 24 queries of each node thus ran together, for about 30 s. A worker's event loop then had 300
     tasks and took 0.3 s for an iteration, and a small command needs dozens of iterations.
- **Fix:** The arena, the request budgets, the connection table, the member view and the receiver use
  `create_short_lock`. Loops that trim or migrate the arena pause for a retry interval if a thread waits.
  On a host without a free core, a class of queries starts at its reduced limit of 2.
- **Failed attempts:** With the new locks, timeouts remained in one run each without the shared gate of
  JO6, without a lower priority for bulk threads and with spare threads only after 5 s, and in two runs
  with asyncio's event loop instead of uvloop. So JO6's gate is not the cause.
- **Test:** `tests/overload/test_lock_convoys.py` and
  `test_first_queries_of_a_burst_have_the_reduced_limit`.
- **Cost:** On a host without a free core, a third query of one class waits for one of the first two,
  within the bounds of EC1. Trimming and migration take 2 ms longer for each step during which a thread waited.
- **Open:** P3.b still fails on these cores, so `test_commands_are_prompt_after_an_overload` is marked
  xfail. In a run of two bursts, six updates and deletes timed out after the second, on the source, and
  five pulls with `stall_timeout=0.5` failed. In the test's one run, 61 of 357 commands at the
  destination were late or failed, and more than 1% failed. Starting every class and the shared gate at the reduced
  limit gave 5.5 s in one run. It was not adopted, because one blocked update would then delay its class.

The slowest small command on the destination that started 24 to 48 s into the workload, whose burst
lasts from about 8 to 18 s. Each figure is one run, on five cores that other jobs used at times.

| Build | Present workload | Workload of 0.4.0, without row commands |
|---|---|---|
| 0.4.0 | | 3.9 s |
| Before | Timeouts | Timeouts, in the finder's run |
| New locks | Timeouts | 0.9 s |
| New locks and initial limit | 11.6, 1.3 and 10.6 s | |

With the [node's queue](../command-queue.md), one run on four cores had a p99 of 4.2 s for updates and
2.7 s for deletes, and under 2 s for reads, queries and new pulls. The profile's six cores were not tried.

With [one thread for all streams](../one-stream-thread.md), two runs on five idle EPYC cores were cut off about 50 s after their first burst.
In one, every class had a p99 of at most 1.6 s. In the other, updates had 3.3 s (6 of 148 late), and deletes and the source's row commands 2.1 s.
A second burst may have begun unrecorded before the end. It stays open.
