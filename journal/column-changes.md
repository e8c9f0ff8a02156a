# Changing columns

Adding a column meant reading and replacing the table: 3 to 4.6 s for 20 million rows, a second copy,
and the loss of any append made meanwhile.

## Where a column is

Block `i` of an extent is column `i`, bounds use the same index, and the deletion vector is block
`column_count`. A change of the schema alone would read deletions as data, or data as deletions.

| Option | Verdict |
|---|---|
| A map from column to block in each extent | Constant time, but every scan, gather, repair and backup would need it. Not built |
| A new object for each extent, which shares the remaining blocks | Chosen. Readers are unchanged. It takes the path of an update, with its failover and its rescan of only the extents that other writers added |

Two things differ from an update. One request to a holder covers up to 65 extents. Shared blocks are
not verified: they keep their checksums, so a read or the scrub finds the same corruption as before.
Dropped blocks are verified, because their headers give the new logical size. Neither difference was
timed by itself.

`python -m benchmarks.changes columns --repeats 5`, 9.7 GB on 4 nodes and 4 cores of a busy host:

| Change | ms, median (range) |
|---|---|
| Add a column, which takes 0.043% more memory | 99 (86-112) |
| Rename | 9 (8-9) |
| Drop the added column | 59 (51-63) |
| Drop the largest column, one run | 114 |
| Widen int32 to int64, one run, while it still read every column | 870 |

## Field IDs

Rows keep their lineage, so a refresh needs another way to see that `b` is no longer the same `b`.

| Option | Verdict |
|---|---|
| Integers and a counter in the version record | Every ticket, snapshot, pull record and backup needs the field. Restoring a backup rewinds the counter, which reuses IDs |
| In the field's metadata; without it, the ID is the name | Chosen. Stored arrays need no migration, and a drop records nothing. An added column's ID starts with its intent's random ID. Every existing comparison of schema bytes stays sound |

The cost is that users' schemas must hide the key, in the one function that hides dictionaries.
Outputs of a pull with expressions lose their IDs, since two can repeat one column.

## Appends that meet a change

Rows are staged with their own columns, and matched at the commit by the same sharing of blocks. If
one of those columns was renamed, dropped or widened, the append is refused. Following the field ID,
as Iceberg does, would save a long load. But a reader could then see the new name without the rows,
and later the rows of a call that the new name makes invalid, which no serial order explains. An
upsert converts types anyway, so it follows a widening.

## What was wrong at first

- A retired extent remembers the filters that select none of its rows, by their text. After a swap of
  names, two pinned versions share the extent and `a > 0` means two things. The key now includes the
  field IDs, and is unchanged for arrays without any.
- With a holder down, the copied extent was validated against the old schema.
- A shared extent has a lineage, which compaction took as the sign of an append, so it would have
  merged a bulk load. One whole origin that no other extent shares now counts as loaded.
- Dropping every other of 5,000 columns freed nothing (362 MB used for 181 MB stored), because no page
  was wholly dropped. Such an extent is now marked, and compaction copies it.

[A refresh](refresh-edits.md) tracks changes by these IDs.
