# Exact reservations for a nearly full destination

**Problem.** The count's bound ([stored-size-bound.md](stored-size-bound.md)) must hold when a piece
travels alone, so it ignores what merging saves. Slices that fit were refused.

The table gives `plan_pull`'s required bytes over the bytes used after the pull, on the fuller node
of 2 → 2 with two copies (`python -m benchmarks.reservations TABLE --gigabytes N`, single runs).
The first figure is the bound, with ample memory. The second is for a destination that the first
result would fill to 90%. Both include the 3.5% margin. Before this change, any first figure above
1.11 meant a refusal.

| Table | Source | 1% | 7.5% | 30% | 100% |
|---|---|---|---|---|---|
| events | 0.2 GB | 1.73, refused | 1.25, 1.04 | 1.08, 1.04 | 1.04, 1.04 |
| wide | 0.2 GB | 2.43, 1.11 | 1.55, 1.05 | 1.25, 1.04 | 1.04, 1.04 |
| devices | 0.2 GB | 1.58, refused | 1.14, 1.07 | 1.06, 1.40 | 1.04, 1.26 |
| text | 0.2 GB | 1.15, 1.06 | 1.05, 1.05 | 1.04, 1.04 | 1.03, 1.03 |
| nulls | 0.2 GB | 2.04, refused | 1.15, 1.05 | 1.06, 1.06 | 1.04, 1.04 |
| nycflights | 0.2 GB | 2.11, refused | 1.28, 1.05 | 1.09, 1.04 | 1.04, 1.04 |
| metrics | 0.2 GB | 1.92, 1.11 | 1.09, 1.06 | 1.06, 1.05 | 1.04, 1.04 |
| wide-2000 | 0.2 GB | 1.81, 1.16 | 1.78, 1.08 | 1.08, 1.05 | 1.04, 1.04 |
| events | 2 GB | 1.45, 1.04 | 1.14, 1.04 | 1.05, 1.05 | 1.03, 1.03 |
| wide | 2 GB | 2.29, 1.05 | 1.32, 1.04 | 1.08, 1.03 | 1.03, 1.03 |
| devices | 2 GB | 1.15, refused | 1.05, 1.05 | 1.05, 1.05 | 1.15, refused |
| nycflights | 2 GB | 1.59, 1.05 | 1.16, 1.04 | 1.06, 1.06 | 1.04, 1.04 |

Second figures well above 1.1 are pulls that stored less than the first one did. Cutting the
device table into smaller chunks makes more of its columns constant.

## Options

| Option | Result |
|---|---|
| Charge headers and dictionaries once for pieces that will merge | Unsound. Chunk sizes follow the link, and after a sender's failure the second copies of neighbouring extents are on different nodes. Not built. |
| Accept on an estimate, and grow the reservation | A pull that was told that it fits could fail. Not built. |
| Fixed chunks that one sender merges | After a failure that sender must fetch whole extents, 100 times the slice at 1%. Not built. |
| Fixed groups that the receiver merges, sized by building them on the source (kept) | Exact, and independent of holders, chunks and restarts. |

The sizing runs only after the bound has been refused, so other pulls do no more work. By then the
parts are known, and each overlap of a part with a shard is sized by itself. That needs no
interpolation at a part's ends, and no group boundaries on the wire: both ends apply `list_groups`
to the same pieces. An overlap's sizing stops once it exceeds its receiver's free memory.

Both ends gather each piece alone and then merge the results. Merging straight from the source
blocks would be faster, but could give a size that a receiver cannot reproduce.

The receiver keeps its usual scheduler, with failover, hedging and caps, and only limits how many
groups are open. Without that limit, a holder of every 16th extent would open every group.

## What failed

- Reserving one more group for each scattered share of the copies. After a receiver's loss the
  parts are unequal, no padded plan fitted, and the simulation found a transfer that never
  replicated. The allowance now only decides whether the first plan may scatter.
- Charging a whole extra page for each extent refused 7.5% of the small device table.

## Limits

- Slices under 0.7 MB a node were refused at 90%: each part and copy has a 16 KiB margin.
- So was 1% of the large device table (4 MB a node). Its pieces rarely merge, and each extent is
  charged whole pages, although the owner's extents of one group share pages.
- So was all of that table in one run. The first pull happened to store 383 MB, and another 425 MB.
- A part of a refresh that reuses rows keeps the bound.
- Groups follow the source's extents. If those are rewritten during the pull, the size is no longer
  exact, just as the bound is no longer proven.
- The cost in time was not measured on a quiet machine. A grouped pull gathers and merges twice.
