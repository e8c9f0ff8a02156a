# A node reads only the versions that it holds

## Problem

After any write, every node listed the key of every version, and sent its worker all its references.
At a start, each decoded every record. With 100,000 arrays on 8 nodes, 14 of 16 commands failed beside
one append a second. Repair, the status, drains, compaction's audit, the expiry of parts and the
truncation of the commit log each had their own pass over all arrays.

## Options

| Option | Assessment |
|---|---|
| A stamp for each changed array | Prototyped. `describe` took 7 ms at p50 and 293 ms at p99. Every node still decoded all arrays, so a restart took 94 s and a status 2.7 s |
| The leader keeps all records, and serves each node its own | Collection and the status would depend on one node, and a new leader would decode everything. Not built |
| Each node saves its view in a file | Does nothing for a replaced host, or for the repair of a dead node. Not built |
| The commit node notifies the holders | A lost message would free live blocks, so the catalog must be asked anyway. Not built |
| A stamp for each holder and array | Doubles the writes, and a deletion would need the old holders. Not built |
| Stamps, and an index of arrays by holder | Chosen |

`catalog/version_index.py` has the keys and invariants. An append usually writes only its stamp,
because the record that it compares has the other entries. Above 32 holders, one entry stands for all.

## Why nothing is freed too early

Collection needs every version that lists the node, as of one revision that follows the store's
listing. Reading each array at its own revision would not do: a rename moves objects between names, and
a relocation can drop a holder from a retired version that its successor still lists.

1. The first request returns the stamps, intents, pins and retirements at revision R.
2. Later requests list the stamped arrays, and each also returns the stamps since the previous one. A
   listing equals that at R unless its array has a new stamp. Otherwise the reader starts again, and
   lists such busy arrays in the first request. So a few continuous writers cost no retry.
3. An array that is not stamped is unchanged since the previous snapshot, unless the floor shows that
   stamps were deleted. The reader then lists its index entries again.
4. An entry is deleted only under a comparison that any later writer of it fails.
5. The index counts only with the current epoch's marker. A recovery, and the registration of a node
   with another release or failure domain, invalidate it. Readers then scan all records.
6. The worker applies changed references only to the request that it applied last.

`test_snapshot_is_exact_although_arrays_change_between_its_reads` runs appends, renames, relocations,
drops, expiry and rebuilds before each of a reader's requests, and compares it with the full history.

## What the measurements found next

`python -m benchmarks.commands arrays`: 8 nodes and etcd on four cores of a busy machine, one-row arrays
in two copies, five appends a second. Each column is one run, of 30 s and of 45 s. Cells are p50 / p99 in ms.

| | 10 arrays | 100,000, index only | 100,000, final | 10 arrays, final |
|---|---|---|---|---|
| `describe` | 5 / 9 | 4 / 166 | 5 / 14 | 5 / 10 |
| Query | 11 / 17 | 10 / 161 | 12 / 27 | 12 / 18 |
| Append | 27 / 36 | 25 / 284 | 16 / 36 | 15 / 28 |
| `get_status` (its p99 is the maximum) | 9 / 29 | 10 / 211 | 12 / 241 | 10 / 32 |
| `list_arrays` | 4 | 4,431 | 4,273 | 5 |
| etcd, cores | 0.29 | 0.65 | 0.32 | 0.27 |
| Restart: first answer, s | 0.7 | 1.9 | 1.8 | 0.7 |
| Restart: all stores checked, s | 1.6 | 54 | 48 | 1.5 |

With the index alone, the p99 was still 8 to 18 times that of 10 arrays, and etcd was busy although it
sent little. Nodes compacted it every 2 s, and a compaction visits every key. A large database is now
compacted only after it has grown by an eighth, by the leader, which knows its last size. The final
column also no longer lists names for the commit log; the two changes were not measured apart. Neither
window had a checkpoint of the large catalog.

**The check of the stores misses 20 s.** It takes 139 CPU seconds in all. In a trace of the first
variant, etcd had about a third, mostly in its JSON gateway, and the workers 0.3 ms for each manifest.
About a third of etcd's bytes came after the nodes had their records, probably for three checkpoints.
A status during the check searched every shard for losses, and timed out. It now takes a large store's
own word until its check has ended.

## A second attempt at the restart

Two nodes with 25,000 arrays each do the same work as two of the eight. Cells are the CPU seconds of both,
in two restarts on a busy machine.

| Cumulative change | Workers | Control | etcd | Seconds |
|---|---|---|---|---|
| Before | 12.0, 12.0 | 4.1, 4.2 | 9.3, 8.4 | 11.3, 13.8 |
| A page builds its arrays on demand, and a status counts objects without listing them | 8.7, 8.5 | 4.1, 3.8 | 9.3, 7.5 | 9.5, 9.7 |
| Fewer garbage collections during the first pass | 6.8, 5.6 | 2.9, 3.0 | 7.6, 7.3 | 7.4, 7.1 |

The profile first blamed constructors. The samples were collections, which start at allocations.

With 8 nodes and 100,000 arrays on four cores, one run then took **38 s and 106 CPU seconds, so 20 s is
still missed.** etcd is now the largest part, and sent 373 MB of JSON. Each array costs each holder one
range, and three nodes each read the whole catalog for a checkpoint meanwhile. Reading that once, or
after the check, was not tried: until the checkpoint, a recovery after a reboot needs `--force`.

## Limits

- Beside about 100 busy arrays, a reader [reads at a fixed revision](bugs/RV1-busy-arrays-starve-snapshots.md),
  or on SQLite lists all keys. The figures above had one writer.
- A checkpoint still copies the whole catalog to three nodes, at most every five minutes.
- Rebalancing after a join measures every shard. A node that returns after few changes skips it.
- A page of `list_arrays` makes etcd 3.4 visit all later keys, so a listing is quadratic.
- The leader lists all pins three times a second, and each tag is a pin.
- The first status after a node fails reads that node's arrays.
