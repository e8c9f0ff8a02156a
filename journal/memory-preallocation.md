# Keeping the memory budget resident

## Problem

`perf` on a 4-vCPU virtual machine, during a pull at 130 MB/s per receiver, put 19.5% of all samples
in the kernel's page zeroing: 40% of the time that was not idle. The next symbol had 1%. `fallocate`
on `/dev/shm` ran at 0.5 to 1.9 GB/s, and at 0.9 GB/s in total from four processes. The store
returned freed pages after a few seconds, so every pull paid this cost. The Flight peer keeps its
memory between runs, and did not.

## Change

With `preallocate`, a background thread commits the whole budget, and the arena never releases that
range. The node serves meanwhile. Committing 5.9 GB took 21 to 23 s.

| Case | Without | With |
|---|---|---|
| 3 → 3 at 40 ms, 3 GB incompressible, first pull after a restart | 7.69 s | 6.85 s |
| 64 → 24, mean allocation time per chunk on the slowest sampled receiver | 45 ms | 18, 14 ms |

These are single runs, not alternated. I expected a larger gain. At 64 → 24 the total time did not
clearly improve, because other limits took over ([distance](distance.md),
[many-core receivers](many-core-receivers.md)). It is off by default: an idle node would hold its
whole budget, which is wrong on a shared host.

## Replication

In the same step, copy slots went from half the cores (at most 4) to one per core, and one request
may use half of them. Replication of the 3 GB went from 12.9 s to 5.8–9.8 s over five runs. I did
not separate that change from preallocation. Replication still takes longer than the pull.
