# Refresh

## Problem

Pulling yesterday's slice again resent all of it and needed memory for two copies. The targets, for
1% new or changed rows and 1% expired: at most 3% of a full pull's bytes on all links, 5% extra
memory, and 20 times the speed of Flight's full transfer on link-bound links. Options without
numbers below were rejected on paper.

## Proving that rows are equal

| Option | Outcome |
|---|---|
| The source extent's ID and the filter text | Fails for a moved window, and after every source compaction. |
| A digest of the values | The source would read every projected byte of the slice. |
| A sum of per-row identity hashes | It survives any split, but costs a hash for each row of every pull. |
| **Spans: an interval of lineage, a count and a digest of the selection bitmap** | Chosen. It is independent of the filter and of extent boundaries, so `rows`, `sample` and `keys` need no special case. |

The digest is 128-bit XXH3, not SHA-256. `hashlib` releases the GIL above 2 KiB, which would add a
handoff for each span to every pull. Whoever could construct a collision controls the filter or the
source, and so the slice, anyway.

A digest cannot be divided, so a change invalidates whole spans. Updates at first made their whole
extent a new origin. On 8 + 3 nodes and 1 GB, 0.5% new rows and 0.5% updated in three ranges then
moved 2.9% of the rows. With lineage that survives updates of other rows it was 1.2% (8 + 6 nodes,
1.5 GB).

Sending every span to every source shard costs M times the metadata and M × N connections. Row
indices are no hint, because deletes shift them. Row order never changes, so a few probes for each
old shard bound the source shards that can have the spans between them.

## Keeping the reused blocks

| Option | Outcome |
|---|---|
| List the old extent IDs, and pin the old version | Repair moves pinned copies too, so the commit would have to compare that version's record and match again after each repair step. |
| Retag the old extents with the transfer's intent | An abort frees its intent's objects, and two refreshes would take the tag from each other. |
| **Links: new objects that share the old blocks** | Chosen. The attempt owns all its objects, as in a first pull, and a missing link is only a cache miss. It costs one index record for each copy in each refresh. |

A partly kept extent is gathered again on each holder. A deletion vector would need no memory, but
compaction would later send the rewritten extent over the network. Chunks have at least 2 MiB, so
three changed ranges and the window's start cost about 8 MB a copy: 6.7% extra memory for a slice
of 130 MB. Smaller chunks would compress worse in every pull, so that stays.

The first version took a link only if the receiver held it or two other nodes did. The simulation
showed the flaw: a wiped receiver pulled its whole part again, on a node that had reserved memory
only for the changes. Any holder now suffices, and the coordinator tracks those holders' incarnations.

## Placing the new rows

With one part a node in node order, a window that moves by 1% shifts every boundary, which moves
N% of the slice. The node whose rows expired takes the new rows instead. In a model of 100 days on
1 to 24 nodes, with 0, 0.5 or 1% expiring, no old row moves.

That leaves one link to receive all new rows, which again takes N% of a full pull's time. Giving
every node a share each day would add N shards a day. Delegates therefore receive the rows as
second copies, and the owner's copy follows in replication. The bytes are the same, and the time
until `is_replicated` still depends on the owner's link.

Static memory estimates were not enough. In 7 of 10,000 schedules, a failed delegate or lost links
left replication stalled on nearly full nodes. Receivers now report what they store themselves, the
coordinator corrects the plan, and a lost owner's part is divided only between delegations. Two
more schedules in the next 20,000 showed that the owner's copy must yield to lost rows, and a flaw
in the model.

## Compaction of the slice

These runs of `python -m benchmarks.refresh` used 16 + 6 nodes, a 4 GB source and 50 Mbit/s links,
on a host that ran other jobs. A full pull sent 382 MB on all links, and Flight took 8.4 s.

| Compaction rule | Result |
|---|---|
| As for any array | The small new shard triggered a rewrite of every shard. Refreshes that overlapped it saw 50 and 57 MB on the links instead of 6. |
| Only shards with 8 times too many extents | The first refreshes: at most 1.9% of the bytes and 2.3% extra memory, medians 0.37 and 0.41 s. Over 100 days the destination received 7.2% a day. Afterwards: up to 3.5% of the bytes, 8.7% extra memory, and 1.34 times the memory on one node as on another. |
| The same, with the smallest target size while the array has no local changes | Chosen, because only very small extents are then merged. The 100 days have not been measured with it. |
