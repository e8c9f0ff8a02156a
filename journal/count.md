# The count, and a pull's fixed phases

## Problem

Twice the speed of Arrow Flight means 90 ms for 7.5% of a 6 GB table on 8 + 8 cores. The count alone
took 80 to 140 ms, where a prototype took 17 ms. The steps before and after it took about 50 ms more.
Long queries ran in the same threads, and shared their GIL with small commands.

Figures are medians of nine pulls by [timeline.py](experiments/pull-timeline/timeline.py), with one
node on each side, etcd, TLS and a new filter for each pull. Unless noted, the machine is an idle AMD
EPYC VM with 32 cores and Linux 6.18. Each cell is one invocation; two of them can differ by 20%.
[variants.py](experiments/pull-timeline/variants.py) switches single changes off.

## Where the count runs

The scheduler stays in the worker and decides which task runs. The task leases its blocks and calls a
bulk process, which reports its CPU time and asks the worker for working memory. A sender that must
evaluate a filter or a computed column asks for a turn by a callback, and keeps the result. So one
scheduler covers all processes, and they need no protocol among themselves.

| Option for the bitmaps | Verdict |
|---|---|
| Return them to the worker, and pass them to each sender | Rejected without a trial: the worker would copy and hash each bitmap twice, under its GIL. |
| Objects in the store | Rejected without a trial: a full store could not count, and each task would write the index. |
| A shared ring with a lock | Rejected without a trial: a paused process would block all others. |
| A shared ring without a lock, whose records have their key and checksum | Chosen. The checksum was needed anyway, and makes every race a miss. |

The ring was first mapped. That cost 11 page faults for each extent, at 4 to 5 µs each on this VM, so
records are now written and read by system calls. Compiled keys above 1 MiB are mapped, once for each
process. Terms that Arrow evaluates are compiled by every process: the worst filter within the length
limit takes 5 s and 112 MB there.

**Moving the count to other processes gained almost nothing.** I had expected the GIL to be the
cause. A trace showed tasks of 1 ms that took 10 ms, and threads of the worker that returned 15 ms after
their process had answered. They waited for a core.

| Cumulative change; the count in ms | 8 cores | 16 cores |
|---|---|---|
| Threads of the worker | 93 | 107 |
| Bulk processes, with first tasks of one extent to measure the cost | 80, 98 | 90 |
| One large task for each core, because tests of numbers have a known cost | 55 | |
| The worker's waiting threads at normal priority | 34 | 58 |
| A longer time slice for bulk threads, so that other threads preempt them | 34 | 49 |
| Each bulk thread wakes on its own core | 35 | 32 |

With all of these, one later pair on a noisy host counted as fast in threads as in processes: 54 against
53 ms on 8 cores. So the processes serve the commands below more than the count itself.

Waking on its own core without the longer slice gave 45 ms on 8 cores. The last rule comes from a test
without Shardwire: 16 idle processes that are woken together started on 12 cores, and finished 5 ms of
work after 10.4 ms. Bound to a core while they waited, they took 5.7 ms. Another VM with Linux 7.3
showed no such effect.

The kernels now take 2.7 ns for each row, which is 22 ms on 8 cores. Half is the filter, and most of the
rest is the size of a text column, whose offsets are all unpacked.

With all its threads at one priority, the scheduler needs only one kind. Spare slots remain: a task
under a costly filter still takes seconds, and must not make other requests wait.

## Commands beside pulls and scans

[latency.py](experiments/pull-timeline/latency.py) runs two continuous pulls and a continuous aggregate.
Both clusters, etcd and the client share four cores of a busy Xeon. Cells are p50 / p99 in ms, of 10 s runs.

| Variant | Point query | Append | Update |
|---|---|---|---|
| Scans in the worker's threads, at normal priority | 141 / 289 | 72 / 233 | 243 / 543 |
| In bulk processes at nice 10 | 76 / 175, 73 / 203 | 33 / 102, 32 / 80 | 77 / 186, 78 / 158 |
| At nice 2 | 88 / 199, 103 / 213 | 48 / 137, 58 / 142 | 121 / 265, 149 / 237 |
| At nice 3, and a lookup of one extent stays in the worker | 66 / 161, 67 / 139 | 47 / 163, 45 / 161 | 123 / 249, 137 / 224 |

Nice 10 is better for commands, but leaves a pull a tenth of a core beside another program. Nice 3 is
the lowest priority that leaves it a third.

The worker's own bulk threads, such as the writers of a long update, first stayed at nice 10. In the
chaos profile `bulk_processes` on four saturated cores, 3 of 80 updates had exceeded 2 s before these
changes, and then 21 of 86 and 12 of 62 did. With those threads at nice 3 too, it was 5 of 80 and 14 of
76, and the median fell from 0.9 to 0.8 s. The machine's load differed between runs and other commits lie
between them, so a regression of that tail is neither shown nor ruled out.

## Fixed phases

A read of etcd takes 2 to 3 ms, and a commit 4.5 to 6 ms. A pull has five commits before it is visible:
its record, the pin, its acceptance, the plan and the publication. The third overlaps the count.

The count needs no pin, only its result does. So the destination announces a filtered pull before it
records it, and the source counts the current version. The reply is empty, and the later requests find
the count if the pin has the same version. A test showed that the version must be part of the count's
key: a delete in one shard moves the row indices of the next, whose manifest is unchanged.

| 7.5% of 6 GB, in ms; alternating invocations | Whole pull | From the acceptance to the count's end |
|---|---|---|
| 8 + 8 cores, count after the pin | 231, 218, 202 | 53, 35, 34 |
| 8 + 8 cores, early count | 220, 186, 178 | 37, 16, 19 |
| 16 + 16 cores, count after the pin | 187 | 36 |
| 16 + 16 cores, early count | 184 | 41 |

The one pair on 16 cores shows no gain, which is unexplained. The first pull after a start takes 295 to 346 ms.
This is the timeline of a pull on 8 + 8 cores:

| ms | Step |
|---|---|
| 0 to 4 | The request, and the read of its user |
| 4 to 11 | The record |
| 11 to 21 | The pin: a read and a commit |
| 17 to 50 | The count, in eight tasks of 17 to 30 ms |
| 50 to 57 | The reservation and the plan |
| 57 to 178 | The listing and the streams |
| 178 to 188 | The manifest, the publication and the reply |

**The steps around the streams still take 67 ms, so 90 ms is out of reach without fewer commits.**

| Change | Gain |
|---|---|
| The source reads the caller's grants in the same request as the array | About 2 ms, when they are not cached |
| A slice of up to 64 KiB extends its pin while it streams | A call, a read and a commit, which took 11 ms, leave the path of a pull with two copies |
| A pull has one owner for each `min_shard_bytes` | In the burst below, the destination's workers use 6 s of CPU instead of 10.5 s |

| Not built | Reason |
|---|---|
| Start the receivers while the plan is written | It saves one commit, 5 ms. If the write fails, the next plan has other stripes, so each ledger entry would need its plan, and receivers a rule to discard rows. |
| Pin before the first record | It saves one commit. A crash between them leaves a pin that no record names. |
| Assemble in the receiver's last reply | It saves under 3 ms, and only if a part's stripes are all on one node. |
| One pass for concurrent counts of the same columns | Only reading and unpacking could be shared, and only by counts that are at the same extent. Equal filters already share their bitmaps. |

## Bursts

Records, checkpoints and pins now go through one group commit, which replaces the writer of
checkpoints. A transaction waits only for the commit that is in flight. After a failed comparison, one
read finds the stale transactions, and the others are sent again.

[burst.py](experiments/pull-timeline/burst.py) starts 400 pulls from 3 nodes onto 2.

| Four cores of a busy Xeon | Last acceptance, s | All replicated, s | Control CPU of source and destination, s |
|---|---|---|---|
| Before | 5.04, 4.82 | 18.7, 17.6 | 9.2, 14.4 |
| Group commit | 2.90, 2.88 | 14.9, 15.6 | 6.2, 10.7 |
| Also one owner | 2.95, 2.46 | 14.2, 12.3 | 6.1, 10.0 |

The idle EPYC accepted them in 2.43, 2.47 and 2.80 s, which misses the target of 2 s. More cores do not
help, because one control process takes all requests. Its profile is flat.

A pull of 100 rows has 28.6 sequential round trips until it is replicated and released, against 30
before and a target of 12. It still makes nine commits, each of which waits for etcd and for a copy.

## Limits

A task costs the worker about 0.7 ms, so the tasks of many cores start late: the eighth after 5 ms.

The rewrite of an update's extents, the filter of a change with staged rows, the merges of query
states and the exact sizing of groups still run in the worker.
