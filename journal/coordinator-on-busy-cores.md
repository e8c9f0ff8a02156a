# The coordinator of 1,000 partitions on busy cores

**Problem.** With eight test processes on three cores, a pull into 1,000 partitions was still streaming after 60 s. The nodes' logs showed
three or four takeovers from a live coordinator. Each transition visits every part, so the driver pauses after one, to leave half of the
event loop to other work. It paused for the transition's CPU time, but on busy cores a transition blocks the loop several times as long.

**Choice.** Pause for the elapsed time. On idle cores the two are equal.

Four platforms at once on three cores of a busy host, each pulling 60,000 rows onto three nodes. Three alternating rounds:

| Pause | Seconds to replicated | Of those, commit | Coordinator's CPU seconds |
|---|---|---|---|
| CPU time | 52-64, 41-47, 33-37 | 6.8-11.1 | 7.8-15.7 |
| Elapsed time | 33-37, 40-44, 33-36 | 1.3-5.9 | 3.6-6.2 |

The total is within the noise in two rounds of three. Alone, the pull takes 7-9 s either way. The workers need 4 s of CPU time each, and
no function has more than a tenth of it apart from writing manifests, which has a fifth.

**Not adopted: a limit on the open `AssembleShard` calls for each node.** All 1,000 are sent at once.

| Limit | Alone (7.7 s without) | Six platforms (all over 110 s without) | Four platforms, with the new pause |
|---|---|---|---|
| 16 in the state machine | 8.4 s | 100 s to over 110 s | |
| A semaphore for first calls | 7.8 s (16) | 86-107 s (8) | 27-30 s (8) |

These are single rounds. Takeovers remained with either limit alone. A repeated call must bypass the semaphore, or its job's lease
expires, so the limit does not hold for slow jobs.
