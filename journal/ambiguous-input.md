# Ambiguous input is refused

## The problem

Arrow keeps a pandas `RangeIndex` only as metadata, and pandas 3 makes one of any consecutive IDs. A
sorted table therefore equals, metadata included, the table of a frame that really has those labels.
Release 0.5.0 inferred what the caller meant from row counts, the ranges of later batches and the
array's columns. Each fix caused or exposed another bug: CO10, UL1, UL2, WI1, WI4, XL4 to XL7, YI1,
YI2, ZO3, ZO4, DL1 and FV9. The journal concluded three times that no fix exists, because the right and
the wrong input are identical. That was the wrong conclusion: identical inputs with different meanings
need a question, not a better guess.

Ordered categories had the same history (FV4, FW1, FW2). After [A, C] and [A, B], a reader must return
one order, and no dictionary has stated it.

## Ranges

| Option | Result |
|---|---|
| Infer, as 0.5.0 did | Wrong labels for a sorted or cast table, and lost labels after a delete |
| Always drop | Loses the IDs of an ordinary `pq.read_table` without an error |
| Always make a column | Wrong labels again, and slices cannot be written (YI1) |
| **Refuse without `range_index`** | One rule where input is converted, so every path has it |

`"column"` still checks that the rows use up each range exactly once. A file whose range matches its
row count needs no option, because `frame.to_parquet` is the usual way to make one. The cost is that a
table that was sorted in Arrow and then saved still loads with the labels that pandas would read from it.

Two cases had escaped the old detection, which expected one index level with an unused name. A level
of a `MultiIndex` can be a range (pandas 3.1, pyarrow 27), and `set_index(drop=False)` gives a range
the name of a column. The latter gets the field name that `preserve_index=True` would give it.

### Arrays that already have a range

Converting at the first change would need a new block in every extent, inside a commit, for a state that
no write creates any more. So the change is refused, and the error has the call that converts the array.
A test evaluates that text.

The check is in the commit queue, and applies to every change that does not declare
`keeps_row_indices`. Comparing row counts would miss an upsert that deletes and appends equally many.
Reads and pulls pass through `select_range_indexes`, which narrows the range for a selection by
position. A filter does not return row indices, so it has no labels. Refusing filtered reads was built
and removed: a read loses nothing that is stored, and stored arrays must stay readable. A stale range is
removed by either path, since a new row count could match it by chance.

A test on a store that release 0.5.0 had written found two regressions of that design:

- **Filtered pulls were refused**, and with them the refresh of every such slice. Only the source's
  writers could apply the remedy. A pull is a read, so it now drops the labels as 0.5.0 did.
- **Each shard had its own part of the range.** `pa.concat_tables` keeps the first table's metadata, so
  the documented Flight read lost its labels. A whole shard has the array's range again.

Files that Arrow rewrote from equally long frames all have the first frame's range, which matches their
row counts. They load with repeated labels, because frames that really share a range give the same files.

## Categories

Two dictionaries merge if exactly one order agrees with both: between consecutive common values, at most
one of them has further values. A test compares this with brute force for all 1,040 pairs over four
values. The topological sort, the stored pairs and the preference for byte order are deleted. The pairs of
0.5.0 are still read, so that a complete dictionary can correct what that release guessed.

Parts that state the order only together, such as [A, C], [A, B], [A, B, C], are now refused at the
second. Accepting them would need the partial order again.

What failed:

- **The rule alone refused an array's own rows**, in the fixtures of 0.1.0 to 0.4.0. Those releases stored
  appended values without recording them. Exempting old arrays was rejected, because [A, C] after [B, C]
  would read as C < A. Instead, the refusal first asks whether the rows already have the values. That is
  one keyed read, only for a dictionary that would otherwise be refused.
- **A reader's batches left the order open** if strings had been appended, so a copy would be refused.
  Each batch now has all values so far, if its index type has room.

Strings that are appended or assigned state no order. They still follow the recorded values, as documented,
and a later dictionary may rank them. A copy of such an array states that position.

## Streams of one producer (FW3)

Until it stalls, an iterator of queue-fed streams cannot be told from a slow stream over a reused buffer
or a `groupby`, for which advancing early stores wrong rows (FV7).

| Option | Result |
|---|---|
| Advance after a stall, or after a read-ahead | A slow or long stream stores wrong rows |
| Fail after a stall | Needs the stream on another thread, which breaks those of `sqlite3` |
| Treat any `map` of a generator function as a list | `map(read_part, [0, 1, 2])` over one cursor would interleave its rows |
| **Treat it as a list if its arguments are distinct queues, pipes or sockets** | Other arguments keep their order. Accepting any object without value equality had interleaved the rows of partition objects over one cursor |

Any other lazy iterator keeps the documented order, and a stall logs the remedy. A generator expression
that equals such a `map` counts as one.
