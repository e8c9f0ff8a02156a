# One request to each node

On 64 machines an idle full scan took 5 to 14 times as long as on five with the same bytes each, and
aggregates of the newest rows queued for 91 s while the median machine was 3% busy. Reading the code
gave three causes. None was isolated on a large cluster.

1. A scan went to a leader for each shard. After appends, repair or rebalancing, the leader held few of
   the shard's extents, and sent a batch to every holder.
2. A holder declined every offer while any task was queued. Beside a pull that is always true, so a hot
   shard stayed on its owner. Offers also began only after 25 ms, one at a time.
3. Every slow call probed its worker, and a slow `LIMIT` was sent to every shard.

## Options for naming a node's work

| Option | Outcome |
|---|---|
| The coordinator loads the manifests and sends lists of extents | Rejected: 3.2 million extents at the design size |
| Each node scans its first copies, and a failure restarts the scan without that node | Rejected: a false suspicion would repeat a scan of minutes |
| A failed node's extents go back to the shards' leaders | Rejected: about 4,000 calls for each scan of an appended array, for as long as repair takes |
| **A share is a sequence of holders** | A failure costs one more call to each node. The shares report their row counts, and a shortfall falls back to the leaders, which name the missing rows |

Leaders stay for four shards or fewer. They prune before they call, so a point query takes one or two
calls instead of one for each holder.

## Measurements

Sixteen nodes shared five cores of a busy host, so only the counts are reliable. The table had 900
appends and 60 shards.

| Full count | Worker calls | CPU ms | Median ms |
|---|---|---|---|
| Leaders | 60 | 273 | 70 |
| Shares | 16 | 199 | 53 |

That table was too small for shards with several owners, so the remote batches of cause 1 are not in
these figures. On a bulk-loaded table both send 16 calls, and two runs each gave 330 and 355 ms of CPU
time for shares against 247 and 330 for leaders: no gain, and possibly a small loss.

## The call policy

`cluster/calls.py` has one watchdog for each worker with unfinished calls. Any reply resets it, so a
busy worker gets no probes, and 100 slow calls share those of one. It counts ticks of the caller's own
event loop, not seconds, so a stalled caller suspects nobody. That replaced the doubling of all
timeouts above 16 calls.

Local requests now weigh as much as all other tenants together. The prototype multiplied the others'
weights by four while a request was new, which needed another constant and left long scans at a
thirteenth of the CPU time.

## A hot shard

On 64 machines, an idle aggregate of the newest 1% still took 460 ms, nearly as long as a full scan.
A model explained it: 17 local nodes with 8 threads each, a shard of 668 extents, and tasks that sleep
for a given time a row instead of computing. The first estimate of a row's cost was 2 ns. So only half
of the holders got an offer at once, and the leader started two batches of 61 extents that nobody
could take from it. Median ms of three warm queries:

| Cost of a row | Before | First batches of one extent a thread, and offers after them | Also no offer below one extent a thread | Ideal |
|---|---|---|---|---|
| 60 ns | 723 | 336 | 263 | 154 |
| 15 ns | 230 | 145 | 107 | 39 |
| 2 ns | 54 | 66 | 64 | 5 |

The cheapest scans lose the 10 ms of that first measurement.

## The leader's event loop

Beside pulls, four such aggregates a second then collapsed on 64 machines once the hot shard's owner
was destroyed: p50 52 s, with no machine above 70% and the next manifest holder using 1.2 cores at
normal priority. The model reproduced it. A query took about 90 remote batches of 8 extents, and each
cost the leader's single event loop about 1 ms.

A remote batch now grows to the holder's share of the remaining extents. A batch is repeated only if it
is also three times slower than the scan's other batches, so an overload causes no repeats. Shards of a
lost owner go to different manifest holders. The first change accounts for these figures, at 20 ns a
row with 17 nodes on five shared cores:

| | Batches a query | Busiest worker, CPU ms a query | Idle ms | Queries/s, 16 callers |
|---|---|---|---|---|
| Before | 90 | 203 | 275 | 3.9 |
| After | 37 | 73, 91 | 140, 160 | 7.8, 9.9 |
| Owner lost, before | 92 | 108 | 201 | 6.4 |
| Owner lost, after | 20 | 52, 58 | 100, 112 | 10.7, 11.2 |

## Shares for a hot shard

That was measured without the GIL. With it, the same four aggregates a second [collapsed again](where-time-goes.md):
the owner's worker used 1.1 cores, while four of its cores were idle. It drove its own tasks, sent every remote batch,
and merged all states, for every caller.

The coordinator cannot tell a point query from a large one without the manifest. So it still asks the leader,
which now declines a scan that it would have had to spread. The coordinator then sends shares, counted from each
extent's last holder. That costs one round trip, and moves the merge to the caller's node.

Seventeen machines with 8 cores, 0.5 TB of `meters`. Open-loop aggregates of the newest 5%, which one node owns, beside
as many `LIMIT 20` queries and a full scan every 3 s. One run of 12 s each, with a time limit of 10 s, and
answers that were not checked. The first row was measured second.

| Variant | Idle, s | 4 a second: p50, p99 | 8 a second | 12 a second |
|---|---|---|---|---|
| Leaders | 0.43 to 0.46 | 45 of 48 fail | All fail | |
| Shares | 0.25 to 0.38 | 0.35, 1.81 | 28 of 96 fail | |
| Also full-length first tasks, and no offer accepted while other queries wait | 0.28 to 0.80, just after a restart | 0.27, 0.74 | 0.26, 0.96 | 41 of 144 fail |

The last two changes were not measured apart. Before them, a share of 160 ms ran as about 24 tasks, each of which costs
the worker about 2 ms, not the 0.5 ms that I had assumed. The holders' workers used 30 to 70% of a core for 1.7 cores of
scans. They now use 25 to 55% for 2.6 cores. On [17 local nodes](experiments/hot_shard.py) shares alone cut the owner's
worker from 39 to 5 ms a query, and raised the coordinator's from 17 to 35 ms.

What stands in the way: at 12 a second the owner's worker is saturated again (110%) with 1.4 cores of scans, probably by the
holders' offers. A task is at most 32 ms long, so by calculation one worker cannot drive more than about 16 cores of scans.
