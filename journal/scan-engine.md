# One scheduler and one dispatcher for all scans

## Problem

In 0.2.0, counts, queries and updates each had their own threads, timeouts and failover.

| Symptom | Cause |
|---|---|
| 48 pulls made 1,494 threads in a worker | A thread per shard count, per poll and per remote call |
| A costly filter failed a pull as "no progress", or as rows "lost" | Remote counts had a fixed timeout, and only a finished batch was progress |
| Four aggregates a second overloaded 64 nodes | The newest rows' owner scanned all of them, although 16 other nodes held copies |
| `RecursionError` after two nodes lost their memory | Each holder's report of a missing extent restored the full list of holders |
| `count(DISTINCT)` over 240 MB took 7.4 GiB | One Arrow hash table for the whole state; only its output was accounted for |

Unless a table says otherwise, the figures below are single runs on a shared 32-core virtual machine
with a load average of 10 to 60. They guided choices, and are not benchmarks.

## Scheduler

Stride scheduling over tenants and then jobs, with a weight that decays from 64 to 1. The weight
also discounts the tenant's charge. With plain equal shares, a short query beside twelve pulls and a
full scan would get 1/26 of the cores. The weights and the half-life were chosen by that arithmetic,
and have not been tuned on separate machines.

A strictly fixed pool fails on one case: a task cannot be smaller than an extent, and 72 `ILIKE`s on
524,288 rows take seconds. Eight spare threads therefore serve jobs without a running task once no
task has started for 50 ms. Yielding inside Arrow's kernels is not possible. These threads keep
normal priority and also run a local request's first 5 ms, as the connection's thread did in 0.2.0.

Removed, with commit 5163254 as the last release that has them: the idle scheduling class
(`threads.py`, `management/bulk_priority.py`, `activity_file`) and `replay_mutation`. Both were made
for 176 nodes on one machine at 50 Mbit/s; [command-costs.md](command-costs.md) has their gains
there. Their removal was not measured separately. The per-coordinator cache of shard statistics is
gone too, because manifests now have bounds for each extent. A filter on a float column therefore
costs one call per shard even if it matches nothing.

`M_ARENA_MAX` is now the core count, because one arena doubled a wide table's time without the GIL.
The trim threshold applies to each arena, so it fell from up to 512 MiB to 64 MiB.

## Threads

| Option | Result |
|---|---|
| A hard limit on connection threads | Rejected: handlers call other nodes, so two full nodes would deadlock |
| A limit for each endpoint | Rejected: it needs an acyclic call graph, which nothing checks |
| Handlers that wait on an event loop, without a thread | 200 pulls: 51 threads on a source, but 125 and 224 in two runs on a receiver, where short handlers queued on a lock |
| The same, and past a limit a new thread only after 20 ms without a finished request | Chosen |

## Dispatcher

Sending every scan to all holders would cost 16 calls a node in a full scan, and would put most
bitmaps on other nodes than the owner. Offers avoid both: they start after 25 ms, one at a time,
and each accepted offer permits four more. A node that leads a shard of the same scan declines.

A batch's result is one merged state, so a repeated batch cannot be accepted in part. The first
result cancels every running batch that overlaps it, and their other extents become pending again.

The count verifies the filter's columns. It reads only the headers of the projected columns, for
sizes, and does not verify them: that would read the whole table. The gather verifies them.

## Updates

The leader remembers each scanned extent of an intent, with or without a match. After a conflict it
scans only new extents. That rescan starts inside the commit queue, or continuous appends would
starve the update. If it takes over 0.125 s, it leaves the queue and finishes outside.

## Aggregates

One kernel call per task unpacks 4,096 rows at a time and adds them to slots. It replaces a kernel on
decoded Arrow arrays. Keys that are expressions now always use Arrow's hash table.

| CPU ns a row, verification included | First version | 8 slots a group | And a dense path for nulls |
|---|---|---|---|
| `count(*)` by a boolean | 1.9 | 1.0 | 0.8 |
| `count(value)` by a string, 1% nulls | | 5.3 | 3.6 |
| `count`, `sum` and `max` by a string | 6.5 | 7.5 | 6.2 |

The machine's load rose from 10 to 60 across these columns. `ORDER BY ... LIMIT` (12 ns a row) and
`stddev` still run one extent at a time. Without groups, `stddev` fell from 66 to 6 ns a row once it
built no state for each row.

## Query memory

Growth of the largest process for `count(DISTINCT)` over 240 MB, with 10 cores and a limit of 256 MiB:

| Change | MiB |
|---|---|
| Merge in hash partitions of 262,144 rows, and count a merge's input twice | 715 |
| Serialize into a buffer of the exact size | 603 |
| That, with the system allocator | 702 |
| That, with `MIMALLOC_PURGE_DELAY=0`, which would affect every query | 445 |
| That, with `release_unused` after each addition to a large state (chosen) | 385 |

The query is now refused at that limit.

## Benchmark

`python -m benchmarks.queries` at 2b0be71, on an idle AMD EPYC virtual machine: 68 million rows
(6 GB), one node with 4 cores, through a client. Each range covers the medians of three runs.

| Query | Shardwire, ms | DuckDB in the client's process, ms |
|---|---|---|
| Count, one comparison | 30 to 33 | 22 to 25 |
| Count, two comparisons | 50 to 55 | 42 to 51 |
| Count, `IN` of three | 36 to 38 | 76 to 84 |
| Count, sum and max of 30% | 81 to 93 | 53 to 60 |
| The same of all rows, by a string | 164 to 175 | 513 to 538 |
| The same after a float filter, by a boolean | 60 to 71 | 68 to 77 |
| Mean by 100,000 integers | 605 to 747 | 261 to 415 |
| `count(DISTINCT)` of those | 866 to 934 | 194 to 239 |
| `stddev` | 194 to 233 | 163 to 169 |
| `ORDER BY ... LIMIT 20` | 323 to 344 | 7 to 8 |

With `--pulls 200` (3 to 2 nodes, 2 cores each), one run replicated all pulls in 24 s with at most 154
threads, and the slowest 100-row query took 4.9 s; the target is 2 s. All three runs were stopped at
a 30 s limit on the command, two before they had a result.

Since that commit, aggregates run on a private copy that is verified after copying, because a chaos
run flipped a bit between verification and use. On the shared machine, that added 0.1 to 1.3 ns a
row to most `GROUP BY`s, which is near the noise there.

[pull-bursts.md](pull-bursts.md) has the causes of the slow queries, which were found later. In one profiled run, the destination's
workers answered probes within 0.25 s and `describe` took up to 1.4 s, while a query took 5.1 s. The
busier control process used two thirds of a core, with a flat profile. Separate connections from the
control process to its worker for queries gave 2.9 and 4.1 s on the shared machine, against 4.5 and
5.1 s earlier. That is within its noise, so the change was not kept.
