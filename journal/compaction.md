# Compaction and deletion vectors

## Problem

After 30,000 appends, pulls and scans cost 2.5 to 8.5 times the CPU time of a bulk load. Merging inside
the commit stopped at 512 KiB. A delete copied every partly deleted extent, so a full cluster could not
delete.

## Publishing

Rewriting the version record in place, as repair does, would change the extents under running counts
and pins. A new visible version ID would make `read(version=...)` fail without any write. Compaction
therefore publishes a new record `ID+SUFFIX`, and users see only `ID`. It commits through the writers'
queue and replaces extents by ID, so appends cannot starve it.

## Measurements

`python -m benchmarks.aging aged --nodes 8 --rows 10000`, one run of each variant, medians of 5 to 9
alternating repeats, on a loaded machine. Each figure is aged ÷ bulk. The first variant had 3,000
appends and the others 1,500. The last also has the new query engine.

| Variant | Stored bytes | 30% pull: CPU, wire | 0.01% pull: CPU, wire | Scan CPU |
|---|---|---|---|---|
| Merge to the bulk extent size; 30 shards | 1.17 | 1.57, 1.13 | 3.95, 1.56 | 2.86 |
| Also encode strings and floats again; 8 shards | 1.00 | 0.96, 1.00 | 1.20, 1.05 | 1.43 |
| Also move merged shards' rows to the owner; 9 shards | 1.00 | 1.01, 1.00 | 1.02, 1.01 | 1.08 |

The guess that the extent count was the whole cost was wrong. A selective pull costs about 20 CPU ms for
each shard, and appends made four shards a node. That is irrelevant at 625 GB a node, where many shards
balance memory without moving rows, and dominant for a small array. The two sizes now have different
limits. The cost is skew. Simulated load of the busiest owner ÷ the mean, averaged over time, for 3, 4, 8
and 24 nodes:

| Shard limit, growth limit | Rolling window | Growing |
|---|---|---|
| 4N, 1/4 of a share | 1.14, 1.15, 1.12, 1.09 | 1.16, 1.15, 1.29, 1.35 |
| N + 1, one share | 1.01, 1.05, 1.08, 1.13 | 1.60, 1.71, 1.67, 1.98 |
| N + 2, one share | 1.09, 1.51, 1.06, 1.13 | 1.26, 1.52, 1.69, 1.98 |
| N + 2, 1.05 shares (chosen) | 1.05, 1.05, 1.10, 1.11 | 1.27, 1.47, 1.64, 1.99 |

## Deletion vectors

A vector in the manifest would have to travel with every batch and chunk request. As an extra block of
a derived extent, it leaves "an extent ID determines its rows" true, and copies, backups and scrubbing
need no change. Pruning a pinned version has to retain that block.

Compaction applies every vector, however few rows it masks. That is the work that a delete used to do
before it returned. The headroom lies inside the budget, because the tmpfs may have no room beyond it.

`python -m benchmarks.aging full --node-memory-bytes 100000000`, load average 55, fullest node at 95 to
96% and the others at 73 to 90%: a third of the rows were deleted in 0.16 s, and the fullest node was at
66% 9 s later. A scattered 0.01% took 1.1 s, and memory use stopped changing after 54 s. The run was
stopped before its third case.
