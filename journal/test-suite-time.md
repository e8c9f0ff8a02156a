# The test suite on two cores

`scripts/test` took 847 s in a fresh clone on two pinned cores, while the machine's other cores were
busy. A sampler read the CPU time of every process from `/proc`. The parallel phase left 2% of the
cores idle, so more test processes could not help.

| Consumer | Before | After | Change |
|---|---|---|---|
| Nodes and fork servers | 764 CPU s, 179 of them in 127 fork servers | About 445 CPU s | Fork servers are forked from one template per test process. Shared platforms last for a module: an idle node cost 2% of a core. |
| etcd | 102 CPU s | 63 CPU s | The shared members also last for a module. |
| Installation | 68 s | 37 s | pip compiles no bytecode, and etcd installs meanwhile. |
| mypy and kernel compilation | 75 s | 58 s | They run concurrently. |
| Whole script | 847 s, 1,330 tests | 629 s, 1,432 tests | The second run also has other changes to the nodes. |

`tests/local`, the examples and the commands still start their fork servers as users do.

## The timeouts of `test_broken_build_is_detected`

The test runs up to three seeds, until it has seen all four defects, within one 300 s timeout.

| Load on the two cores | Seconds for one seed | Seeds that missed a defect |
|---|---|---|
| None | 57, 56 | |
| Three seeds at once | 83, 84, 85 | 1 of 3 |
| 16 busy loops | 85, 85, 75 | 0 of 3 |
| Two 88-node tests and the 2 GiB test, in loops | 86, 81 | 0 of 2 |

Of each seed, 21 to 29 s are the final reads of lost rows, which are retried for 10 s on each cluster.
No call hung; the longest took 18 s. Overload both lengthens a seed and cuts its calls, so that it
can miss a defect. With the busy loops, the three seeds and their interpreters took 299 s in sequence.
That is the probable cause, but no timeout was reproduced: the first seed always found every defect.
`scripts/test` runs the test alone, where it needs one seed, so it is unchanged.

# The test suite on 32 cores

A run took 24 minutes: 737 s for the main stage in 16 processes, 183 s for free-threaded Python, and the
rest for the installation, the `exclusive` tests and the tests of time limits, all in sequence.

| Change | Reason |
|---|---|
| The `exclusive`, free-threaded and browser tests run at once | Each stage uses at most a quarter of the cores. |
| 24 processes in the main stage | `tests/defects` passed with six processes on five cores that other tests shared. |
| Each process starts with an equal share of the 366 long tests | They were adjacent, so two processes had them all. Work stealing takes half of a queue by count, so they started last. |
| The browser tests have their own network namespace | Chromium fails requests with `ERR_NETWORK_CHANGED` when another test adds an address. |

`test_replication_progress_is_shown_after_the_commit` needed the page to load within the second after
which a stall replaces the progress. It failed 3 or more of 8 runs on busy cores. Its nodes now report
stalls later.
