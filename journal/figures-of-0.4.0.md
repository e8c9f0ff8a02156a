# The figures of 0.4.0

Separate virtual machines on shared hosts, with 4 GiB a core, a round trip of at least 2 ms, TLS,
etcd and free-threaded Python 3.14. A receiver got about 250 MB/s at most. Some hosts had up to 28%
steal time. Every figure is one run.

## Real size

`benchmarks.real_size`: 64 sources with 8 cores and 25 GB budgets, 80% full with 2.87 TB of the meters
table in two copies, and destinations of 24, 3 and 3 such nodes. The sustained periods were shorter
than the intended ten minutes.

| Run | Commit | Layout | Load | Sustained | Source destroyed at | Pulls, all exact |
|---|---|---|---|---|---|---|
| A | Just before `e932a47` | Bulk | 94 s | About 400 s | 155 s; the owner of the newest rows | 13 |
| B | `72d1987` | Appended | 410 s | 288 s | 145 s; one of their owners | 8 |
| C | `b61f378` | Bulk | 118 s | 204 s | 147 s, after the last large pull; their owner | 6 |

Source commands, in ms. B has its minute of the loss apart, and A and C include it.

| Command | B idle | B p50 / p99 | B p99, loss | C idle | C p50 / p99 | A p50 / p99 |
|---|---|---|---|---|---|---|
| List | 20 | 16 / 42 | 52 | 14 | 13 / 31 | 24 / 153 |
| Describe | 30 | 21 / 50 | 86 | 17 | 18 / 40 | 32 / 204 |
| `LIMIT` | 72 | 62 / 199 | 216 | 44 | 49 / 522 | 73 / failed |
| Append | 77 | 78 / 159 | 139 | 74 | 85 / 156 | 110 / 377 |
| Update | 183 | 167 / 381 | 397 | 175 | 176 / 1,584 | 237 / 27,480 |
| Aggregate | 121 | 142 / 731 | 889 | 207 | 331 / 2,482 | 52,243 / failed |
| Full scan | 773 | 739 / 1,922 | 2,836 | 551 | 677 / 3,291 | 4,318 / 38,543 |

A had 732 errors, and no source was over 50% busy after the loss. One node led all hot shards and
sent about 90 batches a query; `72d1987` changed that. B and C had no errors on the source.

Destinations in A had no errors and a p99 of at most 891 ms. In B, the large one had 560 ms for appends,
799 for updates and at most 335 otherwise, and one small one had up to 1,645. The other small one in
B, and all in C, are invalid: their budgets were 27 GB, and the kernel killed their workers while the
benchmark's processes checked rows beside them. That caused 2 and 7 errors.

| Pull onto 24 nodes | Run | 90%, s | Visible | Replicated |
|---|---|---|---|---|
| 1,016 GB scattered, 197 on the wire | B | 26.5 | 32.5 | 82.2 |
| The same | C | 26.4 | 32.3 | 85.8 |
| The same, a source destroyed at 87% or soon after | B | 26.0 | 32.3 | 79.5 |
| 746 GB, a source destroyed at 86%; rows not checked | A | 23.6 | 35.1 | 71.0 |
| Scattered 6%, 172 GB | A, A, B, C | 7.5, 6.2, 7.8, 7.1 | 10.0, 7.8, 9.3, 8.6 | 20.5, 17.7, 21.0, 19.1 |
| A range of the same size | A, A, B, C | 4.8, 4.7, 4.6, 4.6 | 6.7, 6.0, 5.7, 5.9 | 17.4, 14.4, 15.2, 14.5 |

A's own large pulls were refused, rightly: the benchmark had not allowed for the
[growth of scattered slices](full-extents.md). Three-node destinations replicated 51 to 55 GB in 32
to 52 s in A, 55 to 83 s in B, and 32 to 34 s in C, or 65 to 74 s where a host had steal time.
An idle full scan on five nodes, the reference for 64, was not measured.

## Twelve pulls

`benchmarks.peak` at `a267b6b`: 64 sources with 4 cores and 384 GB of sensor events, and 186
destinations with 2 cores. The pulls move 153 GB, 42 on the wire, with new filters in each round.

| Mean of the twelve, s | Round 0 | Round 1 |
|---|---|---|
| Shardwire | 4.91 | 3.69 |
| With commands | 3.93 | 4.56 |
| Striped Flight, zstd | 9.60 | 7.00 |
| Striped Flight, LZ4 | 7.07 | Wrong result |
| Plain sockets; their median receiver | 2.47; 1.39 | 1.92; 1.37 |

Flight returned about 2% too many rows for two pulls in its last round, which ended the run. The
probable cause is a race in the check, which could count one process's rows twice; it now takes a lock.
 Every round of Shardwire was exact. The last pull was visible after 5.7 to 5.9 s
and replicated after 8.7 to 8.8 s; in the first round, 7.2 and 10.7 s. The mean count took 1.1 to 1.5 s.

With commands there were no errors. The source's p99 was 4.3 s for aggregates, 2.6 to 3.2 s for full
scans, 0.6 to 1.1 s for updates and under 0.5 s otherwise. The destinations' was 0.8 to 2.6 s for
updates and at most 1.1 s otherwise. Each class had only 3 to 203 samples a round.

## 50,000 extents

`benchmarks.metadata --only pulls` at `72d1987`, on one such machine with 8 cores: all twelve pulls
committed within 36 s, and a query beside them took 9 ms at the median, 32 at p99 and 190 at most.

## The gather with verified copies

`benchmarks.gather` on an otherwise idle machine with 32 AMD EPYC cores and Python 3.11. CPU ms per
logical GB of the source, with sizing, as medians of three passes in one run of each commit.

| Table | 6%: 0.3.0 → `c1faa5f` | 30% |
|---|---|---|
| Meters | 50 → 67 | 125 → 121 |
| Events | 65 → 51 | 211 → 134 |
| Text | 102 → 103 | 180 → 175 |

The events figures include cheaper sizing of narrow tables, which saves 17 and 8 ms. Runs of this
benchmark differ by more than most of these differences.

## One sender and one receiver

`d4d4fa2` on an idle 32-core machine with Python 3.11: `benchmarks.transfer --preset one-to-one
--gigabytes 6 --slice scattered-30 --warmups 1 --no-scan`. Seconds: (first) alone / alternating.

| Table | System | Seconds | Count, ms |
|---|---|---|---|
| Meters | Shardwire | (1.14) 0.86 0.85 0.89 / 0.74 0.85 0.92 | 86 to 146 |
| | `flight-dict` | (1.55) 0.24 0.24 0.22 / 0.23 0.28 0.29 | |
| Events | Shardwire | (0.82) 0.79 0.72 0.88 / 0.65 0.73 0.71 | 69 to 108 |
| | `flight-polars-dict` | (0.27) 0.28 0.27 0.27 / 0.30 0.29 0.30 | |
| Events | 0.3.0, with its own benchmark | (0.76) 0.39 0.60 | 30 to 62 |

The old benchmark repeats its filter, so its warm runs use cached selections and the comparison is not
equal. A regression is still likely. Only about six of the 32 cores were busy. A trace of the tuner showed
efforts of mostly 1 to 4 on the unshaped link, rate estimates of 0.2 to 2.7 GB/s, and chunks of 4 or 8 MB where
it asked for up to 21. Waits for the GIL probably count as link time. No fix was tried.

## Overload, simulation and sqlglot

- `benchmarks.overload --scenarios goodput burst` at `d4d4fa2`, same machine, one run: capacity 748 a
  second, goodput 80% at three times that and 146% with 500 callers. A burst's p99 was 0.10 s before,
  12.2 s during and 0.36 s from 10 s after, with 458 refusals.
- 100,000 simulated schedules at `0e85826` had no violation.
- A fresh installation got sqlglot 30.44, which marks `count_if` as NULL for no rows, so every use was
  refused. The parser now builds that call itself.
