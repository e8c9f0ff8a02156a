# Paged manifests

## Problem

A manifest was one MessagePack list. A point query opened every extent, and a one-row update wrote and
sent the whole list. At 13,000 extents they cost 394 and 556 CPU ms, against 24 and 42 at 130.

## Options

| Option | Outcome |
|---|---|
| A tree of separately stored pages | Not built. Collection, repair and restoration would each need to know about pages. |
| One object whose blocks are pages, derived from its predecessor | Built. The store already shares blocks between objects, so the rest of the system still sees one manifest ID. |

Bounds cover 32 columns, integers and times first, because a wide table is usually a time and many
float channels. A filter on another column falls back to the block headers. Pruning walks the filter's
condition tree with NumPy; a bisection with scalar statistics would visit every extent twice for an
unordered column.

Lineage as runs of (extent ID, start, stop) would need one run for every append. The commit node
therefore numbers appended rows from a counter in its memory, under a random origin. A counter in the
catalog was rejected: a forced recovery could roll it back and give two rows one identity.

## Result

`python -m benchmarks.aging points --nodes 2 --destination-nodes 1`, medians of 50, source CPU ms. The
machine had a load average of 55 on 32 cores. The new scan engine contributes too; the two were not
measured separately.

| | 130 extents | 13,000 extents | Ratio |
|---|---|---|---|
| Query | 12.8 | 13.1 | 1.02 |
| Update | 31.3 | 38.3 | 1.22 |

## Metadata at 40 TB

`python -m benchmarks.metadata` runs 64 + 24 nodes on etcd with the real manifests and index
records of a 40 TB array, but without its blocks. These figures come from a 32-vCPU KVM guest that
other jobs kept fully busy.

| Measure | Result |
|---|---|
| Version record with its shard list | 6 kB |
| Manifest of one shard of 49,670 extents, with the bounds of 11 columns | 12.7 MB |
| 100,000 transfer records | 190 MB in total |
| Re-attach 625 GB (198,682 objects) | 4.0 to 4.8 s of CPU time; 1 or 2 mappings, 3 descriptors |
