# Figures of 0.3.0 on one machine

Each section ran on a dedicated virtual machine with 32 AMD EPYC vCPUs. Comparisons with 0.2.0
use its published figures, from another such machine. Misses are in bold.

In the transfer tables, times are seconds: (first run) alone / alternating. The other figures belong
to the better median run. CPU is source / destination seconds. All use `--no-scan` and TLS, except
that MPI never encrypts. Every listed result matched the oracle.

## Shaped links, 64 → 24 (29fa1bf, Python 3.11)

`python -m benchmarks.transfer --gigabytes 12 --preset latency range link-bound --warmups 1
--systems shardwire flight-zstd-dict --seed 683836`. The write ran at 3.9 GB/s, and both copies take
0.54 GB per logical GB.

| Case | System | Seconds | Wire MB | Link | CPU | Replicated | Speedup |
|---|---|---|---|---|---|---|---|
| 100 rows, 1 Gbit/s | shardwire | **(0.24) 0.099 0.107 0.113 / 0.120 0.119 0.128** | | | 0.10 / 0.21 | 0.17 | |
| | flight-zstd-dict | (0.06) 0.050 0.044 0.046 / 0.052 0.052 0.054 | | | 0.10 / 0.07 | | 0.43x |
| Range, 872 MB, 50 Mbit/s | shardwire | (1.25) 1.068 1.063 1.042 / 1.113 1.089 1.062 | 139 | 87% | 3.05 / 1.63 | **2.41** | |
| | flight-zstd-dict | (8.00) 7.990 7.992 7.981 / 7.982 7.985 7.986 | 238 | 20% | 3.95 / 3.53 | | 7.51x |
| Scattered 30%, 3,490 MB, 50 Mbit/s | shardwire | (4.16) 3.933 3.953 3.973 / 3.942 3.948 3.954 | 564 | 95% | 11.73 / 7.00 | **8.38** | |
| | flight-zstd-dict | (7.39) 6.364 6.377 6.417 / 6.413 6.384 6.388 | 938 | 98% | 15.84 / 10.58 | | 1.62x |

The 100-row pull took 43 to 51 ms in 0.2.0, and its target is 100 ms. Its phases take 12 ms to accept,
7 to count, 5 to reserve, 5 to plan and 63 to stream. Replicated over visible is 2.27x for the range
and 2.12x for the scattered slice; the target is 2.1x, and 0.2.0 had 2.4x and 2.6x.

## Faults (29fa1bf, Python 3.11)

`python -m benchmarks.faults --repeats 2 --platforms 4`. Without a fault the pull takes 33.31 and
33.48 s, or 33.27 and 33.65 s with `replicas=1` (0.2.0: 32.5 to 32.8 s). Resent is the worst figure.

| Fault | Added seconds | 0.2.0 | Limit | Resent |
|---|---|---|---|---|
| Sender's machine lost | 0.67, 0.38 | 0.04 to 0.12 | 1 | 0.09% |
| Sender paused | 0.62, 0.33 | 0.01 to 0.08 | 3 | 0.09% |
| Sender cut off | 0.01, 0.14 | 0.01 to 0.10 | 3 | 0.03% |
| Sender restarted, `replicas=1` | 0.01, 0.13 | 0.00 to 1.19 | 4 | 0.00% |
| Receiver restarted | 1.61, 2.09 | 1.48 to 1.97 | 5 | 0.12% |
| Coordinator restarted | 2.67, 2.28 | 3.08 to 4.22 | 5 | 0.07% |
| Receiver's machine lost | **15.26, 15.20** | 9.53 to 10.04 | | 4.62% |
| Receiver's machine lost after commit | | | | 4.20% |

With `stall_timeout=5`, a cut between the clusters fails the pull 5.42 and 5.41 s after its last
progress, and the loss of all holders after 5.23 and 5.60 s.

## Commands beside twelve pulls (29fa1bf, Python 3.11)

`python -m benchmarks.concurrency`, one start and one round; 0.2.0's figures pool three. Every answer
was correct and no command failed. Cells are p50 / p99 / maximum in ms; bold is a p99 over 2 s.

| Side | Class | cold | idle | first-pulls | pulls | deep-queues | fairness | unshaped | scans | kill |
|---|---|---|---|---|---|---|---|---|---|---|
| destination | 100-row pull | 259 / 335 / 335 | 211 / 374 / 374 | **1262 / 3730 / 3730** | **843 / 2086 / 2086** | 403 / 1829 / 1829 | 151 / 177 / 177 | **1109 / 2177 / 2177** | **2737 / 5536 / 5536** | 410 / 1035 / 1035 |
| destination | accept pull | 87 / 109 / 109 | 56 / 100 / 100 | 110 / 939 / 939 | 65 / 388 / 388 | 54 / 244 / 244 | 38 / 56 / 56 | 68 / 147 / 147 | 125 / 787 / 787 | 55 / 273 / 273 |
| destination | append | 46 / 84 / 84 | 38 / 53 / 53 | 180 / 1658 / 1800 | 139 / 1087 / 1087 | 46 / 750 / 750 | 32 / 133 / 133 | 128 / 816 / 816 | 259 / 1773 / 3016 | 46 / 850 / 850 |
| destination | metadata | 7 / 18 / 24 | 7 / 20 / 30 | 13 / 901 / 1824 | 11 / 407 / 472 | 9 / 140 / 262 | 6 / 23 / 37 | 9 / 47 / 51 | 15 / 319 / 566 | 8 / 166 / 239 |
| destination | query | 45 / 166 / 169 | 28 / 107 / 117 | 149 / 1626 / 1765 | 90 / 1701 / 2020 | 48 / 758 / 804 | 23 / 51 / 69 | 131 / 1297 / 1484 | 270 / 1894 / 2228 | 45 / 481 / 757 |
| destination | update | 100 / 193 / 193 | 65 / 134 / 134 | **660 / 4274 / 4274** | **561 / 2109 / 2109** | 211 / 1653 / 1653 | 46 / 172 / 172 | 669 / 1290 / 1290 | **895 / 3948 / 3948** | 87 / 923 / 923 |
| sent array | append | 35 / 106 / 106 | 37 / 113 / 113 | **140 / 2470 / 2470** | 166 / 1205 / 1205 | 102 / 584 / 584 | 35 / 44 / 44 | 59 / 157 / 157 | **1133 / 4368 / 4368** | 55 / 590 / 590 |
| sent array | query | 36 / 172 / 172 | 26 / 85 / 85 | 110 / 1924 / 2226 | 88 / 824 / 841 | 70 / 502 / 667 | 25 / 132 / 132 | 71 / 551 / 551 | **1057 / 4179 / 4578** | 70 / 256 / 257 |
| sent array | update | 86 / 228 / 228 | 66 / 227 / 227 | **577 / 3539 / 3539** | **247 / 2015 / 2015** | 467 / 1073 / 1073 | 55 / 75 / 75 | 356 / 603 / 603 | **2636 / 9626 / 9626** | 146 / 936 / 936 |
| source | append | 37 / 59 / 59 | 35 / 44 / 44 | 125 / 1763 / 1763 | 78 / 899 / 899 | 110 / 773 / 773 | 94 / 193 / 193 | 90 / 294 / 294 | **454 / 2375 / 2375** | 73 / 423 / 423 |
| source | metadata | 7 / 17 / 48 | 7 / 35 / 46 | 17 / 839 / 1109 | 14 / 375 / 542 | 10 / 241 / 325 | 7 / 16 / 133 | 9 / 107 / 195 | 27 / 928 / 1595 | 10 / 153 / 307 |
| source | query | 40 / 163 / 163 | 26 / 74 / 78 | **115 / 2145 / 2339** | 126 / 951 / 1093 | 67 / 515 / 567 | 24 / 127 / 127 | 73 / 735 / 735 | **1214 / 4559 / 4773** | 61 / 269 / 377 |
| source | update | 77 / 166 / 166 | 54 / 157 / 157 | **295 / 2681 / 2681** | 287 / 1301 / 1301 | 395 / 1015 / 1015 | 47 / 60 / 60 | 159 / 553 / 553 | **2051 / 6847 / 6847** | 161 / 661 / 661 |
| | CPU busy | 37% | 30% | 93% | 86% | 76% | 29% | 85% | 87% | 76% |
| | Last pull, s | | | 6.81 | 4.80 | 3.82 | 3.31 | 1.65 | 5.95 | 4.07 |

The twelve pulls' link bound is 2.5 s. The two equal pulls ended 2% apart. Nine full scans completed.

## One sender and one receiver (b470fe8)

`python -m benchmarks.transfer --preset one-to-one --systems shardwire flight-polars-dict mpi-dict`:
a scattered 30% of 20 GB (5,830 MB), unshaped, 16 cores each. Peers always use Python 3.11. The
`--cores 2 4 8` runs have two warm-ups. One receiver has nothing to replicate.

| Case | System | Seconds | Wire MB | CPU | Speedup | Target |
|---|---|---|---|---|---|---|
| 3.14t, seed 557591 | shardwire | (1.92) 0.621 0.601 0.613 / 1.292 0.686 0.676 | 1,745 | 7.61 / 2.90 | | |
| | flight-polars-dict | (3.72) 1.392 1.306 1.389 / 1.209 1.324 1.432 | 4,535 | 15.10 / 9.81 | 2.16x | 2x |
| | mpi-dict | (2.17) 0.634 0.620 0.734 / 0.660 0.733 0.743 | 4,530 | 9.28 / 4.41 | **1.03x** | 1.5x |
| 3.11, seed 177073 | shardwire | (1.60) 0.953 0.913 1.003 / 1.111 0.818 0.927 | 1,748 | 6.74 / 1.99 | | |
| | flight-polars-dict | (1.45) 1.027 1.042 1.036 / 1.128 1.053 1.077 | 4,537 | 14.33 / 9.89 | **1.12x** | 1.3x |
| | mpi-dict | (1.02) 0.654 0.640 0.587 / 0.685 0.669 0.667 | 4,532 | 8.58 / 3.93 | 0.69x | |
| 3.14t, 2 cores, seed 406302 | shardwire | (2.53) 2.373 2.240 2.375 | 1,747 | 4.63 / 1.83 | | |
| 3.14t, 4 cores | shardwire | (1.87) 1.293 1.323 1.296 | 1,743 | 4.88 / 1.73 | | |
| 3.14t, 8 cores | shardwire | (1.19) 0.737; the command's timeout ended the case | | | | |

The 2.16x does not establish the target. During that process the vCPUs waited 76 s for the host,
against 10 s in the next, where the same Flight took 1.036 s. Against that time the ratio is
**1.69x**. From 2 cores to 16 the gain is **3.9x** (target 5.6x). The count takes 48 ms on 3.14t and
108 ms on 3.11.

**Two of the three 3.14t processes failed** in their pool of client processes: once with
`ValueError: operation forbidden on released memoryview object`, and once because a worker died.
That lost the other three filters and the 10 Gbit/s case, whose Shardwire runs had taken 1.375
(first), 1.294, 1.307, 1.366 and 1.157 s. Four threads that slice one `memoryview` raise the same
error on 3.14t without Shardwire, in three runs of three.

## CPU-bound cases (224f026, Python 3.11)

**The host was contended, so these times are noisy.** The four commands ran for 252, 225, 120 and
203 s, and their vCPUs waited for 18%, 29%, 10% and 15% of their CPU time. Each has `--warmups 8` and
the listed `--systems`. Flight used all eight warm-ups except at 7.5% and 10 Gbit/s, so it may not
have been fully warm.

```sh
python -m benchmarks.transfer --preset cpu-bound --slice scattered-30 scattered-7.5 --seed 282869
python -m benchmarks.transfer --preset cpu-bound-tables --table high-entropy wide-500 --seed 4264
python -m benchmarks.transfer --preset ten-gigabit --gigabytes 10 --seed 547596
python -m benchmarks.transfer --preset one-to-one --gigabytes 10 --seed 867295 \
    --slice strings floats two-columns
```

| Case | System | Seconds | Wire MB | CPU | Replicated | Speedup | Target |
|---|---|---|---|---|---|---|---|
| 64 → 24, 30%, 6,991 MB | shardwire | (2.72) 0.788 0.830 0.714 / 1.126 0.823 0.706 | 2,093 | 12.11 / 5.48 | 1.45 | | |
| | flight-polars-dict | (4.05) 1.309 1.333 1.610 / 1.546 1.319 1.322 | 5,446 | 20.27 / 11.80 | | **1.68x** | 2.5x |
| | mpi-dict | (3.13) 0.880 0.915 0.935 / 1.014 0.921 0.899 | 5,439 | 16.58 / 4.67 | | **1.16x** | |
| 64 → 24, 7.5%, 1,747 MB | shardwire | (0.41) 0.651 0.682 0.658 / 0.715 0.645 0.786 | 525 | 6.21 / 2.24 | 1.29 | | |
| | flight-polars-dict | (1.00) 0.944 0.924 0.989 / 1.042 0.936 1.042 | 1,364 | 10.48 / 3.51 | | **1.44x** | 2.5x |
| | mpi-dict | (0.57) 0.610 0.702 0.666 / 0.725 0.738 0.632 | 1,362 | 6.86 / 1.19 | | **1.01x** | |
| 64 → 24, high entropy, 3,609 MB | shardwire | (2.35) 1.190 1.249 1.118 / 1.037 1.162 0.834 | 3,109 | 14.33 / 8.75 | 2.09 | | |
| | flight-dict | (1.60) 1.039 0.975 0.981 / 0.907 0.848 0.853 | 3,611 | 11.99 / 8.15 | | **0.82x** | 1.2x |
| 64 → 24, 502 columns, 3,602 MB | shardwire | (0.52) 0.585 0.498 0.561 / 0.635 0.563 0.558 | 884 | 8.04 / 3.01 | 1.07 | | |
| | flight-dict | (0.92) 0.924 0.945 0.965 / 0.949 0.966 0.824 | 2,682 | 12.63 / 6.81 | | 1.68x | 1.5x |
| 1 → 1, 10 Gbit/s, 2,912 MB | shardwire | (1.11) 0.978 0.965 0.925 / 1.461 0.977 0.906 | 687 | 5.16 / 2.35 | | | |
| | flight-polars-zstd-dict | (1.61) 1.232 1.361 1.324 / 1.195 0.974 0.941 | 781 | 13.85 / 6.37 | | **1.01x** | 1.5x |
| 1 → 1, strings, 2,199 MB | shardwire | (0.97) 0.552 0.596 0.589 / 0.793 0.581 0.431 | 630 | 3.80 / 0.92 | | | |
| | flight-polars-dict | (0.93) 0.857 0.760 0.734 / 0.703 0.499 0.463 | 1,700 | 6.43 / 3.58 | | **0.86x** | 1.3x |
| 1 → 1, floats, 3,051 MB | shardwire | (0.56) 0.574 0.654 0.590 / 0.777 0.718 0.616 | 902 | 3.76 / 1.22 | | | |
| | flight-polars-dict | (0.93) 0.898 0.838 0.886 / 0.836 0.914 0.773 | 2,371 | 9.07 / 6.04 | | 1.42x | 1.3x |

At 10 Gbit/s Shardwire used **57%** of the link (target 90%), and Flight 64%. Only a command's first
case has a first run into fresh memory.

## Counts, a burst and refresh (224f026, Python 3.11)

These ran at the same time on separate cores, for 80 s.

`python -m benchmarks.filters`: 6 GB, 4 cores, median and range of five runs in ms.

| Filter | DuckDB | `plan_pull` | `query` |
|---|---|---|---|
| One integer | 28 (28–30) | **56** (50–58) | **36** (33–39) |
| One scaled float | 37 (35–47) | **61** (60–73) | **38** (36–48) |
| One raw float | 35 (35–36) | **58** (54–60) | 29 (28–32) |
| Two comparisons | 44 (43–45) | **66** (61–68) | **50** (48–52) |
| Boolean and float | 47 (40–48) | **60** (54–63) | 41 (36–44) |
| `IN`, 3 integers | 81 (77–85) | 56 (53–61) | 40 (39–46) |
| `IN`, 3 strings | 179 (173–182) | 76 (70–77) | 59 (51–61) |
| `LIKE`, substring | 542 (522–554) | 422 (413–440) | 456 (413–475) |
| `IN`, 25,000 integers | 594 (585–695) | 245 (224–276) | 153 (144–205) |
| `OR`, 5,000 pairs | 224 (218–231) | 479 (407–498) | 355 (334–405) |
| 100,000 keys: `sensor_id` | 269 (233–314) | 126 (100–145) | |
| 100,000 keys: `event_id` | 89 (83–95) | 126 (120–137) | |
| 100,000 keys: `sensor_id`, `channel` | 300 (294–322) | 174 (170–208) | |
| 10,000,000 keys: `event_id` | 803 (665–850) | 1,337 (1,225–1,417) | |

`python -m benchmarks.queries --pulls 200` on 10 cores, one run: all replicated in 13.5 s, with at
most 52 threads in a process. The slowest query took 0.30 s (target 2 s).

`python -m benchmarks.refresh` on 12 cores, until its timeout: the full pull took 5.32 s and Flight
8.39 s. An unchanged refresh took 0.122, 0.101 and 0.111 s and 0.26% of the bytes. The output does not
show whether the check of its rows had finished.

## Not measured

- Ended by a timeout without a result: the two-column filter at 1 → 1, refreshes with changes, and
  `benchmarks.aging full`.
- Not started: 2,002 columns, `nycflights`, MPI on the other tables and filters, LZ4 peers at
  10 Gbit/s, `benchmarks.aging aged`, `benchmarks.interfaces` and `benchmarks.repair`.

## Summaries that the manual of 0.3.0 published

### Roofline

The sender's CPUs are the limit. [Single-core measurements](chunk-path.md#rooflines) give
these CPU seconds for each logical GB of a scattered 30%:

| | Sender | Receiver |
|---|---|---|
| Reading the source once | 0.05 | |
| Kernels, encryption and sockets on one core, without the count | 0.6 | 0.19 |
| Measured on 2 cores, free-threaded | 0.79 | 0.31 |
| Measured on 16 cores, free-threaded | 1.31 | 0.50 |

### Projection for 3 TB

This is not a measurement. From 64 nodes onto 24, each sender provides 47 GB and each receiver takes
125 GB, which are 37 GB as stored and 20 GB at the highest compression. At the 9.5 GB/s measured
between two 16-core nodes, a sender needs 5 s. A receiver needs 13 s at that rate, or 4 s if it can
keep 16 cores busy. Scaling to 64 cores is unmeasured, so no further gain is assumed.

| Links | Link bound, compressed | Link bound, as stored | Projection, as stored |
|---|---|---|---|
| 10 Gbit/s | 16 s | 30 s | 30 s |
| 25 Gbit/s | 6.5 s | 12 s | 12 to 13 s |
| 100 Gbit/s | 1.6 s | 3 s | 5 to 13 s |

### Counts

`python -m benchmarks.filters`: 6 GB on 4 cores, medians of five runs in ms. The target is DuckDB's
time for the first five rows, and three times the first row for keys. `plan_pull` also takes a pin
and sizes every column.

| Filter | DuckDB | `plan_pull` | `query` |
|---|---|---|---|
| One integer | 28 | **56** | **36** |
| One float32 | 35 | **58** | 29 |
| Two comparisons | 44 | **66** | **50** |
| `IN`, 3 integers | 81 | 56 | 40 |
| `IN`, 3 strings | 179 | 76 | 59 |
| `IN`, 25,000 integers | 594 | 245 | 153 |
| 100,000 sensor IDs as `keys` | 269 | 126 | |
| 100,000 pairs as `keys` | 300 | **174** | |

### Cost of a fault

`python -m benchmarks.faults --repeats 2 --platforms 4` pulls 5.9 GB, 64 → 24, at 10 Mbit/s, in
33.3 to 33.7 s without a fault. Faults occur at 90%, and a restart follows 2 s of downtime.

| Fault | Added seconds | Limit | Resent |
|---|---|---|---|
| Sender's machine lost | 0.67, 0.38 | 1 | 0.09% |
| Sender paused | 0.62, 0.33 | 3 | 0.09% |
| Sender cut off | 0.01, 0.14 | 3 | 0.03% |
| Sender restarted, `replicas=1` | 0.01, 0.13 | 4 | 0.00% |
| Receiver restarted | 1.61, 2.09 | 5 | 0.12% |
| Coordinator restarted | 2.67, 2.28 | 5 | 0.07% |
| Receiver's machine lost ([one run, loaded machine](lost-receiver-cost.md)) | 10.7 | | |
| Receiver's machine lost after commit | | | 4.2%, its share |

With `stall_timeout=5`, a cut or the loss of all holders fails the pull after 5.2 to 5.6 s.

### Commands on one saturated machine

`python -m benchmarks.concurrency` runs 176 nodes and 13 etcd clusters on 32 vCPUs. These are the
worst p99 of any side in seconds, from [one round](scans-under-saturation.md) on a machine
with other load; rounds differ by about 2x. The target is 2 s.

| Beside twelve pulls | Query | Append | Update | 100-row pull |
|---|---|---|---|---|
| With full scans | **3.1** | 1.4 | **3.3** | **4.6** |
| The first pulls after a start | **3.2** | **4.0** | **8.3** | **7.0** |

With `python -m benchmarks.queries --pulls 200` on 10 vCPUs, all pulls were replicated in 13.5 s, no
process had more than 52 threads, and the slowest query took 0.3 s. On a loaded machine, the last
request of such a burst was accepted after **2.3 to 5.5 s**.

### Aged clusters

Rows with ‡ come from a machine with other load.

| Benchmark | Measure | Result | Target |
|---|---|---|---|
| `aging appends`, 64 one-core VMs | etcd after 25 minutes of 200 appends a second, beside pulls | 63 MB, flat | 500 MB |
| | p99 of those appends, by interval | **0.5 to 12.7 s** | Flat |
| `aging aged` ‡ | CPU time and wire bytes after 1,500 appends, over a bulk load | 1.08x, 1.005x | 1.2x, 1.05x after 30,000 |
| `aging points` ‡ | CPU time of a one-row query and update at 13,000 extents, over 130 | 1.04x, 1.05x | 2x |
| `repair` ‡ | Speed beside a slow pull, and under full load, over idle | 0.80 to 0.81; **0.29** to 0.52 | 0.8; 0.3 |
| | Usage after growing from 4 nodes to 6 | Within 2% of even | 10% |
| `backup`, four VMs | A backup's rate over the disks' own | **56%** | 80% |
| | Restoring 3 GB after a power loss | 5.0 s | |
