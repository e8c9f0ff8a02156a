# The figures of 0.6.0

Every run for [the manual's figures](../docs/performance.md), with the worse ones. Each batch had a new Zen 3 VM with 32 virtual
CPUs and 128 GB that ran nothing else, Python 3.11 and TLS, as root. Its host had other tenants: "waits" are the seconds for
which the virtual CPUs waited for the host's. Every benchmark checks its answers. The
[scripts](experiments/release-figures) are for fixed efforts, busy cores and thread counts.

| Batch | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Commit | 76aecf7d | 77a7c88a, with a0ad32eb | af9a75f3, with a0ad32eb | 6a0d041a | de475208 | a41390ae |

## 1,000 nodes on one machine

`benchmarks.peak --scenario together --node-gigabytes 0.047`, with 31 destinations. **The target is missed:** the machine's
32,768 thread IDs run out ([SX11](bugs/SX11-no-free-thread-ids.md)). The limit was not raised.

| Batch | Nodes | `core_count` | Threads after the load | Result |
|---|---|---|---|---|
| 1 | 256 + 31 × 24 | 2 | 31,900 | The limit is reached within seconds. A client fails in `ConnectionPool.release` |
| 2 | The same | 1 | 30,200 | The limit is reached after a minute at 98% CPU. Ended after 300 s without a result; waits of 936 s |
| 3 | 256 + 31 × 12 | 1 | 21,500 to 24,800 | All pulls are visible and replicated after about 70 s. The limit is reached while their rows are checked |
| 5 | 128 + 31 × 8 | 1 | 14,100 to 18,600 | Exact in both rounds, with 21,900 threads. Visible after a mean of 9.1 and 8.9 s; the last after 13.5 and 11.9 s |

The first failure led to a fix: a pool that cannot start its expiry thread now tries again later. That error left the logs, but
the stream scheduler's and the maintenance jobs' took its place. Memory would be the next limit: 15 GB were free.

With `core_count = 2`, a destination node has after a pull 4 threads in its control process, 1 in the fork server, 8 in two bulk
processes and 25 in the worker. Of those, 6 serve connections and 3 expire pools. No single change frees the quarter that is needed.

## Twelve pulls

With the full 64 + 186 nodes and one Flight process on each, the machine ran out of memory. Only Shardwire's first round
ended, after a mean of 11.2 s. So the clusters have a quarter of their nodes:
`benchmarks.peak --source-nodes 16 --destination-nodes 6 6 5 6 4 4 3 4 3 3 1 2 --node-gigabytes 1 --flight-processes 2 1`.
The pulls move 6.4 GB over loopback, and all systems are bound by the CPUs.

| Mean of the twelve, s | Batch | First round | Later rounds |
|---|---|---|---|
| Shardwire | 2 | 2.55 | 1.66, 1.48, 1.73, 2.04, of which the count took 0.7 to 0.9 |
| `striped-flight-dict` | 2 | 1.73 | 1.41, 1.25, 1.36, 1.41 |
| `striped-flight-polars-dict` | 2 | 2.56 | 1.54, 1.38, 1.33, 1.51 |
| Shardwire, with the backoff of declined offers; another host | 5 | 4.39 | 1.99, 1.75, 1.75, 1.80, of which the count took 0.7 to 0.8 |
| `striped-flight-dict` | 5 | 3.16 | 1.66, 1.61, 1.58, 1.46 |

## Fast links and busy cores

`pull_variants.py`: 1.74 GB from one node to one, with 8 cores each. Times are in ms.

| Link | Variant | Batch 1; waits of 260 s | Batch 5 |
|---|---|---|---|
| 25 Gbit/s | Default | 519, 663, 354, 559, 507 | 280, 270, 299; 60% of the link |
| | Effort 0 | 676, 777, 309, 576, 547 | 293, 279, 258; 60% |
| | Effort 1 | 871, 834, 429, 995, 411 | 350, 322, 349; 31% |
| 10 Gbit/s | Default | 629, 515, 503, 518, 490 | 401, 402, 463; 76% |
| | Effort 0 | 593, 533, 525, 524, 553 | 495, 491, 495; 84% |
| | Effort 1 | 583, 454, 473, 480, 421 | 376, 399, 388; 70% |
| | Effort 2 | 818, 469, 479, 426, 405 | |
| Unshaped | Idle | 282, 289, 281, 291, 283 | 266, 268, 276 |
| | A job on each core of the source | 890, 789, 662, 780, 905 | 710, 749, 822 |
| | Of the destination | 448, 487, 687, 565, 453 | 294, 537, 480 |
| | Of both | 931, 1,059, 775, 1,287, 895 | 1,097, 829, 908 |

The links' shares count the whole pull, with its count and commit. The destination's worker uses 0.103 CPU s for each GB.

## Slow links

Batch 5: `benchmarks.transfer --quick`, 64 → 24, in ms.

| Case | Shardwire | Flight | Replicated over visible |
|---|---|---|---|
| A scattered 30% of 6.1 GB, 50 Mbit/s | 2,110, 2,146, 2,143; 289 MB | 3,259, 3,261, 3,271; 476 MB | 2.09, 2.08, 2.00 |
| A range of 7.5% | 628, 638, 659 | 4,056, 4,061, 4,061 | 1.88, 1.87, 1.86 |
| 100 rows, 1 Gbit/s; waits of 552 s | 128, 255, 276 | 308, 402, 631 | |
| The same in batch 6; waits of 2 s | 94, 83, 81, 69, 88 | 49, 50, 48, 51, 52 | 1.43 to 1.75 |

## Three versions

Batch 4, in three rounds of the three versions, each with its own benchmark: `benchmarks.transfer --systems shardwire --no-scan
--slice scattered-30`. Times are in ms, and each platform's first pull is in brackets. The first version repeats its filter's text.

| Case | ae0e64a | 0.5.0 | 0.6.0 |
|---|---|---|---|
| 64 → 24, 1.77 GB, 50 Mbit/s | 4,537, 4,441, 4,599 (4,882 to 5,070) | 2,480, 2,346, 2,372 (2,728 to 2,901) | 2,116, 2,150, 2,155 (2,463 to 2,496) |
| Its wire MB, and share of the links | 585, 87% | 289, 82% | 290, 90% |
| Replicated over visible | 3.10 to 3.22 | 2.09 to 2.10 | 2.06 to 2.13 |
| The same, unshaped | 808, 687, 933 (1,226 to 1,718) | 363, 340, 371 (397 to 447) | **367, 417, 412 (549 to 601)** |
| Its CPU s per GB, source / destination | 6.0 / 2.7 | 2.5 / 1.4 | 2.6 / **2.0** |
| Replicated over visible | 2.16 to 2.29 | 1.62 to 1.78 | 1.67 to 1.73 |
| 1 → 1, 8 + 8 cores, 1.16 GB | 3,308, 3,326, 3,151, 3,415, 3,897, 3,528 (3,762 to 3,980) | 569, 559, 467, 501, 538, 502 (671 to 721) | 215, 190, 194, 215, 201, 197 (304 to 350) |
| Its CPU s per GB | 5.3 / 1.4 | 1.36 / 0.50 | 0.90 / 0.43 |
| Writing that source, GB/s | 0.7 to 0.8 | 1.5 to 1.6 | 1.4 to 1.7 |

With 88 nodes on 32 cores and no link limit, 0.6.0 is slower than 0.5.0. A node then has a third of a core, so bulk processes
add their messages and gain no parallelism. That cause is inferred from the destination's CPU time.

## One sender and one receiver

`benchmarks.transfer --preset one-to-one --quick`, in ms. Flight is the faster of `flight-dict` and `flight-polars-dict`.

| Batch | Table, share, cores | Shardwire (first pull) | Flight | Shardwire's CPU s per GB |
|---|---|---|---|---|
| 3; waits of 99 s | Events, 30%, 8 | 408, 289, 234, 262, 496 (452) | 514, 590, 847, 760, 673 | 0.94 / 0.48 |
| | 7.5%, 8 | 247, 169, 140, 202, 145 | 216, 201, 186, 246, 190 | 1.53 / 0.49 |
| | 30%, 16 | 218, 220, 229, 222, 215 (701) | 308, 341, 314, 320, 313 | 1.00 / 0.48 |
| | 7.5%, 16 | 149, 153, 147, 142, 150 | 137, 151, 134, 140, 142 | 1.95 / 0.58 |
| 5 | 30%, 2 | 729, 633, 613 | | 0.66 / 0.33 |
| | 30%, 4 | 362, 408, 372 | | 0.69 / 0.38 |
| | 30%, 8 | 254, 257, 250 (376) | 434, 421, 431 | 0.86 / 0.38 |
| | 7.5%, 8 | 159, 148, 154 | 201, 178, 169 | 1.59 / 0.46 |
| | 30%, 16 | 205, 200, 206 (411) | 299, 295, 302 | 0.99 / 0.49 |
| | 7.5%, 16 | 152, 146, 147 | 132, 136, 136 | 1.91 / 0.60 |
| | Meters, 30%, 8 | 174, 172, 171 (295) | 273, 271, 251 | 0.70 / 0.36 |
| | 7.5% | 116, 126, 125 | 117, 120, 112 | 1.48 / 0.49 |
| | 202 columns, 30%, 8 | 183, 177, 195 (185) | 338, 390, 374 for `flight-dict`; 349, 363, 333 with Polars | 0.70 / 0.33 |
| | 7.5% | 149, 122, 123 | 142, 125, 125 | 1.63 / 0.49 |
| | High entropy, 30%, 8 | 334, 385, 453 (377) | 379, 411, 405 | 1.88 / 1.24 |
| | 7.5% | 217, 188, 237 | 151, 169, 145 | 3.60 / 1.32 |
| 6 | Meters, 30%, 16 | 185, 160, 162 (621) | 419, 413, 282 for `flight-dict`; 326, 480, 387 with Polars | 0.97 / 0.44 |
| | 7.5% | 125, 126, 131 | 99, 97, 106 | 1.92 / 0.62 |

In batch 6, Flight was probably not yet warm for 30%, after three warm-ups. The medians give 2.4x, so the manual uses Flight's best run.

## Partitioned and sorted pulls

Batch 2: `benchmarks.repartitioning --gigabytes 8`, 2.33 GB from 4 onto 4 nodes of 4 cores. Of three Flight variants with Polars,
`flight-polars-dict-1` was the fastest. Those with DuckDB were not run again.

| Seconds; CPU s of the source + destination | Integer key | String key |
|---|---|---|
| Plain | 0.27, 0.30, 0.32; 3.08 + 1.81 | 0.32, 0.29, 0.27; 3.17 + 1.75 |
| Partitioned | 0.87, 0.82, 1.02; 3.41 + 8.14 | 0.87, 0.85, 0.83; 3.23 + 8.23 |
| Also sorted | 1.03, 1.20, 1.16; 3.33 + 10.76 | 1.16, 1.21, 1.18; 3.35 + 12.33 |
| Flight with Polars | 1.38, 1.61, 1.53; 10.08 + 12.56 | 2.93, 3.10, 2.46; 9.51 + 33.14 |

Batch 5, with `--gigabytes 3` and the integer key: 0.48, 0.44 and 0.45 s, against 1.36, 1.33 and 1.43 s for `dask-core`.

Batch 6, [faults.py](experiments/reordering/faults.py) at 100 Mbit/s, which checks only a count and a sum: 4.65, 5.38 and 5.62 s, and
7.28, 9.25 and 8.54 s with a receiver lost at 90%. In batch 5, seven such pulls exceeded my timeout of 60 s; six need 78 s.

## Commands beside pulls

`benchmarks.commands pulls`. Latencies are p50 / p99 in ms. **More cores make the destination's commands slower**, because its
worker then saturates before the cores do ([WG1](bugs/WG1-saturated-destination-worker.md)).

| Batch; waits | Cores | Pulls at once | All commands | Destination's queries | Its updates | Source's worst p99 | Pulls' rate | Busy |
|---|---|---|---|---|---|---|---|---|
| 4; 0 s | 2 + 2 nodes share 4 | 4 | 22 / 84 | 17 / 62 | 46 / 113 | 81 | 87% | 92% |
| 3; 18 s | 2 + 2 share 8 | 4 | 47 / 488 | 94 / 320 | 181 / 830 | 117 | 83% | 89% |
| 2; 2 s | 2 + 2 share 32 | 4 | 64 / 1,738 | 477 / 871 | 891 / 2,048 | 135 | 90% | 23% |
| 3; 167 s | The same, profiled | 4 | 123 / 2,877 | 737 / 1,866 | 1,809 / 3,187 | 437 | 128% | 35% |
| 3; 635 s | The same, slices three times as large | 8 | 659 / 49,453 | 3,512 / 20,283 | 3,494 / 49,879 | 2,246 | 112% | 37% |
| 4; 43 s | 2 + 2 with 8 each | 4 | 114 / 1,941 | 449 / 712 | 1,245 / 2,476 | 181 | 101% | 29% |
| 4; 159 s | 4 + 4 with 4 each | 8 | 96 / 3,061 | 506 / 1,030 | 1,786 / 3,311 | 122 | 95% | 49% |
| 5; 0 s | 2 + 2 with 8 each | 1 | 38 / 212 | 83 / 135 | 133 / 256 | | 95% | 27% |

I first suspected the nodes' shared cores, and then the memory budget. Pinning and larger budgets changed nothing. Concurrency also costs
throughput: one pull at a time completes 4.9 a second, and four complete 2.8, on another host.

## Other targets

All from batch 2, with waits of at most 1 s.

- **400 pulls** ([burst.py](experiments/pull-timeline/burst.py)) are accepted after 2.56, 3.19 and 3.61 s, and replicated after 7.7 to 8.9 s.
- **`benchmarks.commands arrays --seconds 30`,** one run. With 10 and 100,000 arrays, p99 is 13 and 11 ms for `describe`, 20 and 20 for a
  query, 34 and 32 for an append, 35 and 88 for `get_status`, and 4 and 3,817 for `list_arrays`. After a restart the first answer takes 0.3
  and 1.0 s, and the check of all stores 1.6 and 28.0 s.
- **`benchmarks.job_start`,** 24 ranks under `mpirun`, as root: the first pull ends after 8.7, 9.0 and 9.1 s.

`benchmarks.engines` on 8 cores. Medians of seven in ms, Shardwire against Parquet. On three Xeon cores the ratios were 1.3 to 2.6 times
as good, probably because a Parquet scan gains more from cores than one client's read does.

| The filter selects | 0.15%, by text | 1% | 10% | 50% |
|---|---|---|---|---|
| DuckDB | 149, 259 | 66, 73 | 97, 87 | 204, 103 |
| Polars | 133, 201 | 70, 43 | 124, 57 | 351, 89 |
| Dask with `where` | 219, 558 | 194, 300 | 253, 356 | 423, 434 |
| Dask with `frame[mask]` | 856, 577 | 552, 313 | 572, 341 | 644, 400 |

One shard takes 344 ms against 213. A new process reads 1,000 rows in 144 ms, and a million in 228.

`benchmarks.changes upsert --pause 1` on 8 cores. Medians of three in ms, Shardwire against DuckDB.

| Rows and keys | One column | Whole rows, one change | Whole rows, all new |
|---|---|---|---|
| 1,000 scattered | 359, 25 | 407, 39 | 854, 59 |
| 1,000 recent | 158, 8 | 165, 28 | 273, 39 |
| 100,000 scattered | 443, 95 | 534, 315 | 1,040, 581 |
| 100,000 recent | 259, 70 | 373, 184 | 506, 227 |
