# The cost of a lost receiver

## Problem

After the rewrite of the receiver, a receiver lost at 90% added 15.2 s to a pull, against 9.5 to
10.0 s in 0.2.0 (`python -m benchmarks.faults`: 64 → 24, 10 Mbit/s). Both versions wait 10 s for a
restart and then divide the part among 16 nodes, so only the streaming differs.

The 16 successors share the part's three or four owners. `is_sender_bound` compared an owner's rows
with the mean of the whole slice, so it was false for them, and they preferred the owners. They
turned to second copies only after a reply had shown the load, when their first chunks were already
queued at the owners.

## Decision

The mean now counts only the rows that no receiver has reported. First requests are unchanged.
Successors are sender-bound, before and after the commit, and start at the second copies. I did not
try a load limit on first requests, because it would affect every pull.

The runs used the benchmark's scenarios on one platform, pinned to 6 cores of a loaded machine.
Every result matched the oracle.

| Run | Variant | Successors stream, s | From owners | Pull, s |
|---|---|---|---|---|
| 1 | Mean of the missing rows | 2.6 | 0.5 of 39 MB | 59.5, at a load average of 1,300 |
| 3 | Mean of the slice | 6.3 | 22 of 43 MB | 46.4 |
| 6 | Mean of the missing rows | 3.0 | 0.03 of 39 MB | 44.0 |

The successors' links need 2.0 s. Against the 33.3 s of a pull without a fault on an idle machine,
run 6 added 10.7 s and run 3 added 13.1 s.

## What remains

- A paused and a lost sender gave 33.5 and 33.3 s, and no fault 34.8 s under more load. These single
  runs do not reproduce the 0.3 to 0.7 s that those faults added on an idle machine.
- The coordinator's own part ends about 1.2 s after the others, so any delay of it adds to the pull.
  Its link also receives 20 kB/s of poll and reservation replies, in which `PartStatus` and
  `Capacity` carry their field names. `array_like=True` on both is untried.
- A 100-row pull streams for 63 ms, as it did before the relay existed: one owner answers 24
  requests ([pull-latency.md](pull-latency.md)). Fewer receivers would break the stated balance.
