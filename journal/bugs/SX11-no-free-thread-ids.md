# SX11: work fails if a node cannot start a thread (open)

A node has about 14 threads when idle, and 30 to 40 in a pull with `core_count = 2`. Linux gives a machine of 32 cores
32,768 thread IDs, unless `kernel.pid_max` is raised, as systemd does. So 1,000 local nodes exhaust them
([runs](../release-figures.md#1000-nodes-on-one-machine)).

Only the data listener, the scan scheduler, the bulk pool, heartbeats and connection pools then carry on. The stream scheduler,
maintenance jobs and every `ThreadPoolExecutor` raise `RuntimeError`, and a pull ends with an internal error.

Waiting inside `Thread.start` would be one rule for all of them. It was not built: it would block event loops, and
most executors never end a thread, so the wait could be endless.
