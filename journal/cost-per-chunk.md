# The interpreter's cost for each chunk

**Problem.** One sender to one receiver moved 2.7 logical GB/s against a target of 12, and used
under two of each side's eight cores. [Earlier](receiver-throughput.md) we blamed the 55 GIL handoffs
of each chunk.

The table pulls 3.9 or 5.8 GB of sensor rows with TLS, on six or eight pinned cores a side. Other
jobs ran on the remaining cores, and one setting varied by up to 2x within a minute. Only large
differences count. Each row adds to those above it.

| Change | GB/s |
|---|---|
| None | 2.0–2.8 |
| No compression, which the tuner had chosen at times | 1.5–2.2 |
| One cipher call and one socket call a chunk, frames without `poll`, checksums without a handoff | 2.2–4.2 |
| Extents of 524,288 rows instead of 131,072 | 4.2–8.1 |
| Tiled validation, the [new tuner](flow-control.md), and a heap that keeps 32 MiB a core | 8.6–10.5 |
| Not adopted: 12 streams, 16 streams | 10.0–11.0, 9.4–9.7 |
| Not adopted: 1 MiB segments, against 4.6–5.3 just before | 4.0–4.9 |

**Handoffs were the smaller half.** With about ten a chunk left, `perf` showed 1.3 ms of interpreter
time for each chunk on the receiver and 0.9 ms on the sender. With hashing, the receiver's GIL was
held for about 1.9 ms of each 2.6 ms. No function had more than a tenth of the interpreter's share.
We infer that the code runs with cold caches, because megabytes are copied between its steps.

| Option | Verdict |
|---|---|
| Shorten the Python | The profile is flat, so perhaps a third. Not tried. |
| Several data processes | The allocator and the ledger would still cost one process a step for each chunk, plus the calls to it. Each node would open more connections. Not built. |
| Several extents a request | It needs segments of varying size, and leaves the cost of each block. Not built. |
| **Larger extents** | Two constants. Counts, queries, manifests and replication gain too. |

An extent exceeds 12 MiB only when its shard has 64 of them, so a range still spreads over all
holders. The costs: a one-row update in a shard above 3 GiB rewrites a column block four times as
large, and a shard under 0.75 GiB gains nothing.

Blocks are now aligned to 8 bytes instead of 64, so those of one object are adjacent and need no copy
on either side. The cipher library refuses to work in place, which leaves one scratch buffer.

`xxhash` releases the GIL above 64 KiB. Hashing in steps of that size avoids eleven handoffs, but for
blocks up to 2 MiB it was a quarter of the samples with the GIL held. The limit is now 512 KiB. The
noise was too large to measure that choice by itself.

On an idle VM, alternating with 0.1.0, 3.9 GB took 0.31 to 0.38 s in six runs, against 1.05, 1.22 and
1.06 s. CPU time fell from 0.76–0.88 to 0.48 s/GB.

Alternating on 7.7 GB, twelve streams gave 9.8, 11.6, 12.5 and 10.6 GB/s, and eight gave 12.1, 12.4,
12.1 and 12.5. The limit stays at eight.
