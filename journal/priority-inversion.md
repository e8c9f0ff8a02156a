# Commands that wait for bulk threads

**Problem.** After [the cheaper commands](command-costs.md), one update beside twelve pulls and full
scans still took 5 s. All runs here have 176 nodes on 32 vCPUs and nothing else on the VM.

A trace of every step above 100 ms, over a round of first pulls and one with full scans, showed:

| Step | Count | Longest | Reading |
|---|---|---|---|
| An update's task on its shard | 50 | 1,169 ms, with 10 ms of CPU and 13 ms in the run queue | It waits for the GIL, a lock or a holder |
| A young garbage collection, above 30 ms | 34 | 197 ms | A thread was descheduled with the GIL held |
| `MADV_COLLAPSE`, above 50 ms | 231 | 1,550 ms | Every node pays for its first slow one |
| A probe of a worker | 443 | 1,659 ms | A wide scan probed most of its nodes, and abandoned 29 calls |

My first guess was that the update fell to the bulk pool after its 30 ms slice, only to skip the
remaining extents. A task's first two matches no longer count toward the slice. But the 5 s came from
a build that already had this change.

## Raising the bulk threads

While a worker serves a command, its own bulk threads now leave the idle class, so one that holds
the GIL preempts those of other nodes. A prototype alternated by round, without huge pages and
without checking answers. Cells are p99 in ms over all sides, for two rounds.

| Scenario | Bulk threads | Query | Update | Append |
|---|---|---|---|---|
| Twelve pulls | Stay idle | 402, 358 | 1,130, 764 | 336, 502 |
| | **Raised** | 229, 242 | 405, 342 | 428, 447 |
| Full scans | Stay idle | 1,251, 1,171 | 640, 1,315 | 696, 616 |
| | **Raised** | 3,754, 986 | 630, 552 | 691, 481 |

The command still needs the GIL once before it can raise them. Changing the class inside each kernel
would close that gap, but not for Arrow's kernels. With one node on a machine, commands now compete
with nice-10 threads again, which cost about 3 ms a task in the earlier measurement.

## Not isolated

All four rounds with full scans had single queries of 4.6 to 9.4 s. The next start had none above
1.9 s, but its scans were slow, and their coordinator was also one of the busiest senders. We infer
that the worst case depends on which node a client uses. Differences between starts were larger than
the effects of these two changes, so neither has a figure of its own:

- A scan of more than 16 nodes probes up to three times later, and waits that much longer.
- Beside commands, a node requests huge pages only above 100 MB/s of new memory.

At half the size on the same cores, the machine is 50% busy instead of 80%, and queries meet their
target. So most of the remaining tail comes from the shared CPUs. The rest is the 13 link crossings
of a write.
