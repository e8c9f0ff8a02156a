# One machine's figures with one thread for all streams

Every run of [the new design](one-stream-thread.md) against 0.6.0 (63bcc660), in the order old, new, three times. Each batch had
a new AMD EPYC VM with 32 virtual CPUs and 128 GB, Python 3.11, TLS and default settings. Every benchmark checks its answers.
"Waits" are the seconds for which the virtual CPUs waited for the host's, during all of a run's cases.

| Batch | New commit | Cases | Waits, 0.6.0 | Waits, new |
|---|---|---|---|---|
| 1 | affbe7df | The workers' cost | 1.1, 1.0, 0.4 | 1.5, 0.6, 0.9 |
| 2 | f4eb3e64 | 1 → 1; commands | 8, 3, 37 | 12, 13, 40 |
| 3 | 0d18a699 | 64 → 24; 1,000 nodes | 10.5, 0.8, 0.3 | 5.2, 0.6, 4.6 |

Commands beside pulls and concurrent pulls gained. **A single pull is no faster.**

| Case | 0.6.0 | New | Target |
|---|---|---|---|
| A receiving worker's CPU s for each GB | 0.073 | **0.039** | 0.02 |
| The slowest kind's p99 beside 4 pulls, ms | 1,314 to 1,807 | 189 to 246 | 250 |
| Beside 8 | 2,834 to 3,225 | 228 to **396** | 250 |
| The pulls' rate beside commands, as a share of their own | 89 to 100% | **80 to 89%** | 90% |
| That rate, in pulls a second | 3.7 to 4.2 | 8.8 to 9.9 | |
| 1 → 1 against Flight: 30%; 7.5% | 1.4x; 0.9x | **1.4x; 0.9x** | 2x; 1.5x |
| 64 → 24 with 500 columns, ms | 435 | 430, **0.7x** Flight | 1x |
| 1,000 nodes | [Fails](release-figures.md) | Exact | Exact |

## The workers' cost

`benchmarks.worker_cost --gigabytes 40 --pulls 3`: 11.6 GB from one node to one, with 16 cores each. A cell has a run's three
pulls, and the first goes into new memory. The summary has the median of the six later pulls.

| | Seconds | Sender's worker, CPU ms for each GB | Receiver's |
|---|---|---|---|
| 0.6.0 | 1.38, 1.04, 1.16 | 32, 23, 22 | 165, 75, 92 |
| | 1.47, 1.00, 0.97 | 34, 20, 19 | 165, 69, 71 |
| | 1.36, 0.98, 1.03 | 31, 20, 18 | 161, 66, 75 |
| New | 1.17, 0.97, 0.94 | 33, 18, 19 | 53, 37, 40 |
| | 1.18, 0.95, 0.94 | 31, 18, 17 | 51, 36, 37 |
| | 1.27, 1.06, 1.04 | 35, 23, 22 | 59, 44, 47 |

The worker uses about half a core at 12 GB/s, so it no longer limits this pull. What does was not profiled.

## One sender and one receiver

`benchmarks.transfer --preset one-to-one --quick --gigabytes 6 --cores 16 --slice scattered-30 scattered-7.5 --systems shardwire
flight-dict flight-polars-dict`. Times are in ms, and the first pull is in brackets. CPU is the source's and the destination's s for each GB.

| Slice | Version | Shardwire | CPU | `flight-dict` | With Polars | Speedup |
|---|---|---|---|---|---|---|
| 30%, 1.74 GB | 0.6.0 | 219, 214, 205 (641) | 1.03, 0.49 | 305, 305, 296 | 323, 333, 338 | 1.43 |
| | | 213, 203, 212 (401) | 1.07, 0.42 | 315, 299, 288 | 317, 320, 315 | 1.41 |
| | | 238, 253, 213 (439) | 1.08, 0.51 | 318, 312, 345 | 358, 347, 350 | 1.34 |
| | New | 230, 199, 203 (466) | 0.95, 0.45 | 284, 281, 277 | 304, 309, 298 | 1.38 |
| | | 204, 218, 235 (379) | 1.01, 0.48 | 306, 297, 299 | 337, 331, 324 | 1.37 |
| | | 231, 239, 217 (477) | 1.02, 0.45 | 311, 320, 333 | 377, 355, 347 | 1.39 |
| 7.5% | 0.6.0 | 160, 155, 151 | 2.12, 0.60 | 132, 152, 141 | 166, 157, 161 | 0.91 |
| | | 172, 160, 164 | 2.22, 0.69 | 155, 148, 148 | 162, 166, 167 | 0.90 |
| | New | 147, 145, 141 | 1.86, 0.56 | 151, 125, 129 | 141, 142, 148 | 0.89 |
| | | 164, 150, 156 | 1.96, 0.58 | 137, 134, 134 | 154, 146, 153 | 0.86 |
| | | 155, 160, 152 | 1.98, 0.60 | 148, 142, 134 | 162, 149, 151 | 0.92 |

The first run of 0.6.0 reached my timeout of 80 s before its 7.5% ended. In batch 1 this case did not start, because the extra
`benchmark` lacked Polars. In the second timed pull of each new run, the phase `stream` alone takes 150 to 188 ms for 30% and 93 to 103 for 7.5%.
The targets allow about 150 and 90 ms for the whole pull.

## Commands beside pulls

`benchmarks.commands pulls --node-cores 8 --rate 24 --node-gigabytes 10 --rounds 2 --seconds 6 --pulls N`. A kind has 31 to 64
commands in a run, so its p99 is nearly its maximum. Cells have the p99 in ms of appends, queries and updates.

| N | Version | Destination | Source | Pulls a second: alone, beside commands | Busy cores |
|---|---|---|---|---|---|
| 4 | 0.6.0 | 484, 720, 1,807 | 36, 42, 79 | 4.30, 4.20 (97%) | 29% |
| | | 562, 776, 1,572 | 31, 48, 93 | 4.36, 3.89 (89%) | 29% |
| | | 628, 788, 1,314 | 33, 68, 99 | 3.96, 3.71 (94%) | 28% |
| | New | 122, 136, 189 | 56, 57, 107 | 10.62, 9.47 (89%) | 44% |
| | | 97, 113, 237 | 55, 49, 107 | 11.35, 9.92 (87%) | 44% |
| | | 135, 95, 246 | 55, 55, 119 | 11.09, 9.91 (89%) | 44% |
| 8 | 0.6.0 | 653, 2,302, 3,061 | 39, 37, 71 | 4.24, 3.93 (93%) | 29% |
| | | 592, 1,705, 2,834 | 43, 63, 76 | 4.34, 3.92 (90%) | 30% |
| | | 1,570, 2,102, 3,225 | 39, 61, 99 | 3.77, 3.77 (100%) | 29% |
| | New | 166, 106, 396 | 58, 85, 161 | 11.03, 9.79 (89%) | 46% |
| | | 107, 126, 228 | 53, 106, 160 | 10.28, 8.85 (86%) | 45% |
| | | 131, 157, 240 | 83, 89, 157 | 11.04, 8.83 (80%) | 44% |

The source's commands became slower, beside 2.4 times as many pulls.

### On a busy host

`benchmarks.commands pulls --node-cores 8 --rate 24 --node-gigabytes 10 --rounds 1 --seconds 10 --pulls 8 --busy-host`, on another such VM.
One process spins on each of the 32 cores, from the end of the first pulls. A kind has 33 to 52 commands. The target of 2 s is met.

| Version | Destination | Source | Pulls a second: alone, beside commands |
|---|---|---|---|
| 0.6.0 | 728, **2,816, 3,782** | 79, 66, 118 | 2.80, 2.99 (107%) |
| | 359, 1,569, **2,410** | 74, 61, 99 | 3.61, 3.67 (102%) |
| | 1,103, 1,292, **3,849** | 73, 72, 117 | 3.00, 2.91 (97%) |
| New | 417, 176, 1,084 | 96, 67, 123 | 4.42, 3.99 (90%) |
| | 451, 167, 670 | 89, 94, 167 | 4.86, 4.63 (95%) |
| | 195, 170, 387 | 83, 71, 114 | 5.02, 4.89 (97%) |

Those spinners share one session. **With a session for each, neither version finished within 95 s,** in three runs each. Linux divides
the cores among sessions, so by calculation both clusters and their etcd then share about one core. On four cores of a machine that was
busy anyway, with half of the rate and a quarter of the rows, that case gave the new version a p99 of 12 s for changes at the destination.

## 64 → 24 with 500 columns

`benchmarks.transfer --quick --table wide-500 --gigabytes 4 --slice scattered-30 --link-mbit 0 --warmups 7`: 1.2 GB, in ms.
Flight alternated only with the new version, and `flight-dict` was still warming up in the first of those runs.

| Version | First pull | Fifth | Timed pulls | CPU | `flight-dict` | With Polars | Speedup |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 1,554 | 499 | 489, 439, 441 | 4.4, 3.2 | | | |
| | 1,013 | 445 | 470, 429, 435 | 4.4, 2.9 | | | |
| | 931 | 457 | 433, 422, 415 | 4.5, 2.8 | | | |
| New | 1,276 | 489 | 469, 506, 493 | 4.7, 3.1 | 321, 347, 320 | 342, 336, 322 | 0.65 |
| | 1,002 | 450 | 430, 427, 435 | 4.4, 2.9 | 288, 284, 286 | 297, 292, 280 | 0.67 |
| | 996 | 487 | 410, 421, 406 | 4.1, 2.6 | 312, 275, 300 | 287, 274, 268 | 0.67 |

Flight uses 4.7 to 5.6 CPU s for each GB on both sides together, and Shardwire 6.7 to 7.8. The count takes 80 to 92 ms (0.6.0: 68 to 72),
and the streams 288 to 341 ms, which alone is Flight's time. Flight's first transfer takes 977 to 1,892 ms.

## Once, with the new version only

**1,000 nodes:** `benchmarks.peak --scenario together --runs 0 --node-gigabytes 0.047 --source-nodes 256 --node-cores 1`, with 31
destinations of 24 nodes, ended with exact results after 286 s. The pulls of 13.1 GB were visible after a mean of 107 s, the last after 136 s.
Of that mean, the count took 44 s and the streams 31. Samples every 25 s showed at most 27,060 threads, and at least 3 GB of available memory.
So memory is the next limit. The default of two cores for each node was not tried.

`benchmarks.transfer --quick --preset link-bound latency --systems shardwire --warmups 2`, 64 → 24, in ms. The other columns are
[from another host](release-figures.md#slow-links), and the manual's comparison with Flight uses them.

| Case | New | 0.6.0 | Flight |
|---|---|---|---|
| A scattered 30% at 50 Mbit/s | 2,152, 2,161, 2,160; the second is replicated after 4,595 | 2,143 | 3,261 |
| 100 rows at 1 Gbit/s | 67, 70, 68 | 83 | 50 |

## A slow or lost receiver

`benchmarks.faults --nodes 16 8 --gigabytes 1.43 --link-mbit 40 --progress 0.9 --repeats 1 --platforms 3`, at 250278cf, in seconds.

| Version | No fault | One receiver at 10 Mbit/s | One lost at 90% |
|---|---|---|---|
| 0.6.0 | 5.72, 5.73, 5.73 | 6.84, 7.27, 7.28 | 7.67, 7.37, 7.36 |
| New | 5.73, 5.72, 5.73 | 6.60, 6.74, 7.01 | 7.38, 7.43, 7.36 |

## Sorted pulls

Warm ones took 1.03 to 1.38 s, against 0.88 to 2.01 s for 0.6.0, on a host that took much of the CPU time. In the two quieter
pairs the new version was up to 20% slower. A sort by computed text of 60 kB takes about 1.4 times as long since
[large rows are sampled too](bugs/KP2-sample-misses-rare-large-rows.md), on busy cores; that cause is inferred.

[Preemptible scans](preemptible-scans.md) has the hot shard and overload.
