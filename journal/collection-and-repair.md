# Collection and repair

All figures are from a 32-vCPU KVM guest at a load average of 65 to 130.

## Collection

Each node lists its store, then reads one catalog snapshot. The listing is only a sequence number,
so no object ID passes through the control process.

At 50 appends a second, about 100 retired versions exist at any time. Reading all their records
and manifests on every node was rejected without measurement. Instead, an unreferenced object waits
until the versions that were retired when it lost its references have been deleted.

| Drop of 245 MB on six nodes | `used_bytes` falls | Memory returned |
|---|---|---|
| Idle | 3.3, 3.3, 3.5 s | 5.3, 5.3, 5.5 s |
| 23 appends a second to another array | 3.8, 4.1, 4.2 s | 5.7, 5.7, 6.1 s |

Two of those seconds are the grace period of a retired version.

The first collector compared whole sets of IDs, on the guess that set operations were fast enough.
With 198,682 objects, a pass in which almost nothing changed took 125 to 140 ms of CPU under the
GIL. Tracking only new objects and removed manifests takes 5 ms. The first pass after a start rose
from 0.25 to 0.42 s.

## Pins hold only what their transfer reads

A new coordinator or a restarted receiver counts the pinned version again. Deleting unselected
extents would make that count fail, and treating an absent extent as empty would turn data loss into
a wrong answer. Keeping the filter columns would keep a column of the whole array. So a pruned
extent keeps its index record, with a hash of each filter that selected none of its rows. That
filter counts zero rows, and any other fails. The holder evaluates the filter itself, so pruning
does not depend on the transfer's phase.

## Repair

- The collector already knows what a node should hold, so it also finds lost and corrupt copies.
  The node restores them in place, with no catalog write and no record of incarnations.
- Only dead and draining nodes need new manifests. A replacement's ID extends the original's, which
  keeps the original alive for running scans.
- An object has one intent tag. With a new intent for each repair, a delayed request from an aborted
  repair could retag a copy and have it freed before a later repair commits. All repairs of an array
  therefore share one intent ID, fenced by its revision.
- The first version never called a holder that was reported dead. Replication then looped for ever
  when only a control process was paused. Such holders are now tried last.

## Metadata at 40 TB

`docs/storage.md` has the results of `benchmarks.metadata`. Beyond the store and collector costs:

- `list_transfers` failed on etcd with 100,000 records, because it read every log key in one
  request. With a limit it takes 0.34 to 0.47 s.
- The first plan after a restart of all nodes took 2.9 and 3.4 s in two runs, and later plans 0.42
  to 0.83 s. At 1 TB the first took 1.2 s. The first plan has not been profiled.
- 100-row appends to the array had medians of 106 and 67 ms, and maxima of 0.33 and 8.3 s. The
  cause of the second maximum is unknown.
