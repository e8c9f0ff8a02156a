# An upper bound on what a gather stores

**Problem.** 0.2.0 estimated a piece's stored size, and a chunk always merged its pieces. A table
ordered by device stored two to five times its reservation, and the sensor table half to five sixths.

## Options

| Option | Result |
|---|---|
| Gather to find the size | Exact, and as slow as the pull's kernels. Not built. |
| Store each piece with its source's widths | Tight by construction, but the same slices fit and they take more memory. Not built. |
| Bound from headers alone | Loose when the filter narrows a column, prunes a dictionary or selects short strings. |
| The same, and read the filter's columns exactly | Misses correlated columns, and the count and the gather must agree on the list. Not built. |
| Bound from headers, and read values while that can still save enough (kept) | Under 5% above a scattered piece on eight benchmark tables. |

A column is read tile by tile until the values so far show that an exact size would save less than
2% of a row, or two bits a value for a dictionary. A random column ends that after one tile. The
threshold depends only on the extent, so the pieces of a selection never get wider bounds than the
whole selection. Suffix lengths are always summed exactly.

A column with a trend is bounded by how far the selected rows deviate from even spacing. The gather
tries the step that this bound assumes, besides its own.

## Merging

Merging shares headers and dictionaries, but each doubling adds about a bit to row numbers,
timestamps and string offsets. The gather merges, compares with the sum of the bounds, and repeats
with a quarter of the pieces if the result is larger. The guarantee thus needs no model.

Always trying wasted a whole gather on tables without dictionaries. The sizing now counts the values
that follow a trend, and the gather tries only merges that should pay for their extra bits. On the
text table, that and a simpler span copy took the gather from 399 to 106 ms per source GB at 7.5%,
in single runs on a busy machine. Small pieces with disjoint value ranges still fail once a chunk.

## Limits

- The bound must hold when a piece travels alone, so it cannot count what merging saves. It is 1.12
  times the stored size for 7.5% of 12 MiB extents of sensor events, 1.20 for 6 MiB extents, and
  1.34 for 30% of 2,000 columns in 12 MiB extents. Closing that gap needs chunks whose pieces are
  fixed by the count, or a receiver that merges again: see [exact-reservations.md](exact-reservations.md).
- Many columns that each narrow a little are not read: a third of the rows of 40 random walks is
  bounded 13% too high.
