# Twelve pulls at once

**Problem.** Twelve concurrent pulls left both sides about half idle, and commands beside them had
tails of over a second.

**Decision.** A receiver treats short runs of second copies as cheap once an owner has more requests
from others than the receiver has streams. Nothing else that was tried gained measurably.

## Setup at a quarter of the size

`python -m benchmarks.peak` on separate VMs with Python 3.14t: 16 sources (4 cores, 6 GB each) and 47
destinations (2 cores). The pulls move 38 GB of rows, or 10 GB on the wire. Traffic passes through
tunnels that use the VMs' cores and lose packets, and processors differ by up to 2x. The round trip
is 2 ms. Plain sockets carry 7.5 GB/s in all, 80 to 266 MB/s a receiver, and then keep the sources
35 to 50% busy. The profiling rounds were instrumented, and did not read the pulled rows back.

| Starting point | Mean | Last |
|---|---|---|
| 0.2.0 (alone: 1.3 to 2.4 s) | 4.6 s | |
| Flight, bound by the owner of the newest rows | 29 s | |
| 0b9589b (count 0.7 s, stream 2.3 s, replicated after 8.7 s) | 3.1 s | 4.5 s |

At 0b9589b, commands made the pulls 1.05x longer. Their p99 in ms, with the idle time: aggregate
1,413 (77), limit 861 (39), update 951 (109), append 479 (76), list 330 (18), full scan 867 (125).

## Why the machines were idle

Each node logged its chunks, tasks, slow calls and garbage collections, and its CPU use every 0.25 s.
One round of 4.65 s had three periods:

| Period | What happened |
|---|---|
| To 1.2 s | The six whole-table counts share the cores with the range pulls. They need 0.9 CPU-seconds a source. Half of the receivers wait. |
| To 3 s | Most sources are 60 to 100% busy, and send 3.2 to 4.9 GB/s. Gathering and compression take 2.9 to 5.7 CPU-seconds a source. |
| To 4.65 s | Most sources are idle. Thirteen of the 14 slowest chunks come from one source, at 2 to 7 MB/s each. |

So the 50% was a mean of a busy period and a tail. Fifteen sources sent 590 to 680 MB each, although
their mean time to send a chunk ranged from 82 to 486 ms. An even plan charges a run of second copies
like 8 MB, and a 4% filter leaves 0.5 MB of an extent. A second copy therefore cost 17 times the
owner's, and no other node relieved a slow owner.

## Options for the pulls

| Change | Last of twelve, s | Mean, s | Kept |
|---|---|---|---|
| None, alternating with the next two | 4.38, 5.05, 4.52 | 2.92, 3.27, 3.20 | |
| Cheap second copies while an owner is contended | 3.86, 3.99, 4.38 | 2.92, 3.01, 3.15 | Yes |
| The same, taken from the end of the part | 4.70, 4.61, 4.68 | 2.92, 2.94, 3.16 | No |
| Always cheap (a run costs 256 KB), from the end | 5.14 (first round), 3.80 | 3.53, 2.88 | No |
| Duplicate the last requests if a new one would end sooner | 5.37, 4.85 | 3.40, 3.29 | No |
| No compression, 16 streams, no window bound | 5.59, 5.37 against 5.37, 5.56 | 4.01, 4.01 against 3.51, 3.72 | No |

- The kept change shortens the last pull by 12%. The sources then send 510 to 755 MB each and are 60
  to 63% busy instead of 48 to 56%. It doubles the number of chunks, which is why it is conditional.
- Taking from the end was meant to keep the owner's chunks whole. It probably fails because every
  helper then relieves the part's last owner, whichever is slow.
- Duplicates (`experiments/straggler_duplicates.patch`) sent 8% more bytes and gained nothing.
- The last row ran on an uneven layout: the nodes had restarted a minute apart, and repair had moved
  the late nodes' copies.

Not built, because the profile bounds their gain:

| Idea | Bound |
|---|---|
| Share scans | The six filters differ. All counting is a seventh of the workers' CPU time, and equal filters already share bitmaps. |
| Share compression | 77 to 87% of the bytes are sent as stored. |
| Scatter hot extents more widely | The owner of the newest rows sent the fewest bytes (502 MB). At 16 sources its copies are on every node, so this says nothing about larger clusters. |
| Move a slow receiver's rows | The last receivers were 36 to 51% busy, and waited for one sender. |
| Do not wait for the count | The sources are 80 to 100% busy during most of it. It remains a quarter of a whole-table pull. |

## Options for the commands

The slowest commands start in the first 1.3 s, while the counts run. The trace showed three suspects:
queries have no more weight than twelve new pulls, the leaders' offers load the event loops, and a
cyclic garbage collection can block a loop for 0.1 to 0.5 s. Each cell has the slowest command of
three consecutive rounds, in ms.

| Variant | Aggregate | Limit | Update | Full scan |
|---|---|---|---|---|
| Before (aa8929a, two rounds) | 673, 1,104 | 508, 647 | 626, 1,053 | 491, 789 |
| A cluster's weight at most 2 (`experiments/cluster_weight.patch`) | 510, 311, 770 | 485, 144, 293 | 511, 591, 699 | 732, 940, 615 |
| Backoff of offers (`experiments/offer_backoff.patch`) | 266, 243, 1,086 | 341, 143, 686 | 887, 552, 869 | 766, 606, 790 |
| Both; the first round follows a restart | 1,200, 521, 642 | 1,708, 524, 540 | 1,010, 984, 713 | 1,411, 639, 818 |

The rounds of one variant differ more than the variants do, and both changes together are no better
than either. The first row also lacks the normal priority for a query's first task, so it is no
control. Each change has a cost: the first slows small pulls and reads beside queries, and the second
delays help for a slow leader. Neither was kept. The weight bound deserves a longer, alternating test.
The collections were not addressed.

## At full size

Commit 8f40730 on 64 sources and 186 destinations of the same kinds: 153 GB of rows, and 35 to 39 GB
on the wire. Every answer was checked. The scenarios without faults alternated, except for the pulls
alone. Flight ran afterwards.

| Scenario | Mean, s | Last, s | Warm-up (mean, last) |
|---|---|---|---|
| Alone | 2.53, 2.30, 2.10 | 3.40, 3.05, 2.65 | |
| Together | 4.01, 3.78, 3.88 | 5.14, 5.23, 5.52 | 4.70, 6.95 |
| With commands | 4.10, 3.90, 3.93 | 4.98, 4.81, 5.39 | 3.91, 5.27 |
| The same, one source on one core and 940 Mbit/s | 4.95, 3.86, 3.76 | 6.99, 5.40, 5.35 | |
| The same, the owner of the second-newest shard destroyed during the round | 4.27 | 5.98 | 4.70, 6.48 |
| The next round, on 63 sources | 3.85 | 4.63 | |
| Flight (Polars, LZ4, dictionaries, TLS) | 47.1, 46.9, 46.7 | 48.6, 49.0, 48.2 | 48.5, 49.7 |

Flight's busiest source is 92% busy and its mean source 11%, so most of the 12x comes from scattered
second copies. Our sources are still only 48 to 52% busy. This size was not profiled.

| Command, ms | Idle | p50 | p99 | Slowest |
|---|---|---|---|---|
| List | 18 | 19 | 150 | 257 |
| Describe | 19 | 19 | 109 | 133 |
| Limit | 43 | 50 | 400 | 544 |
| Append | 85 | 102 | 294 | 347 |
| Update | 127 | 219 | 878 | 878 |
| Aggregate | 130 | 242 | 3,230 | 3,255 |
| Full scan | 181 | 229 | 2,202 | 2,202 |

The aggregate's 42 million rows are in one shard, whose 17 holders also serve six range pulls. The
weight bound and wider scattering are the first things to try at this size.

Beside the slow source, the slowest command of each round took 3.1, 1.0 and 1.2 s. In the round with
the destroyed source it took 1.9 s, and in the next one 4.0 s. One update failed after the
destruction with `InsufficientMemoryError`: a node had reached 3.86 of its 4 GB, where the array takes
3.15 GB a node. The cause was not established.
Afterwards no copy was missing, and the nodes held 3.06 to 3.64 GB.

## Two other runs on separate machines

**Appends.** `benchmarks.aging appends --seconds 1500` ran on 64 one-core nodes and three two-core
etcd members: 300,000 appends at 200 a second beside 922 pulls, with exact totals. Latencies include
queueing behind the client's 64 threads. The rate is near this cluster's capacity: in one sample the
busiest node was 89% busy, and the etcd members 77 to 87%. etcd's file reached 51 MB after 11 minutes
and 63 MB after 17, and did not grow in the last 8.

| Until, s | 150 | 300 | 450 | 600 | 750 | 900 | 1,050 | 1,200 | 1,350 | 1,500 |
|---|---|---|---|---|---|---|---|---|---|---|
| p50, ms | 149 | 271 | 5,378 | 9,110 | 206 | 181 | 180 | 186 | 177 | 231 |
| p99, ms | 5,122 | 2,426 | 9,498 | 12,744 | 10,243 | 1,884 | 945 | 2,768 | 493 | 5,155 |

**Power loss.** Four two-core nodes backed up both copies of a 3 GB array in 1.9 s (3,128 MB/s; their
disks wrote 5,586). All four then lost power and their stores. The restore took 5.0 s, and the rows
were equal. The configuration files had been copied without fsync, and had to be copied again.
