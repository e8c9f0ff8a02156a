# Lists, structs and maps

## Problem

Arrays had no nested types except vectors, so files with tags, bursts or records were refused. Every
kernel, the size bounds, the manifests and the deletion vectors assume one block for each column, with
one value for each row.

## Options

| Option | Verdict |
|---|---|
| Arrow's layout: a block for each child, with its own row count | Not built. Every gather, split, merge and size bound would need child ranges. |
| A struct as one block for each leaf, and a list as a string | Not built. Block indices would no longer be column indices, in about twenty modules, and structs inside lists would still need the next option. |
| Each row as one string | Chosen. No kernel of a pull, a repair or a backup changes. |

The string is columnar within its row: a segment for each buffer of the type. One copy kernel then
moves a segment of all rows at once, and the rest is NumPy. A recursive row format, such as MessagePack,
would need a kernel that interprets the type. Null flags do not depend on nullability, nor lengths on the
offsets' width, so all forms of a type share their blocks.

## What it costs

400,000 rows, one shared core, medians of five. "Leaves" is the same data as flat columns.

| Column | Arrow, bytes a row | Stored | Leaves | Encode, CPU s for each Arrow GB | Decode |
|---|---|---|---|---|---|
| 15 random float32 on average | 64.0 | 64.0 | 61.0 | 2.4 | 1.8 |
| 0 to 3 Zipf words | 18.7 | 3.3 | 1.8 | 7.3 | 5.7 |
| A struct of an ascending int64, a small int32 and a rounded float64 | 20.0 | 23.0 | 2.1 | 4.9 | 3.9 |

**A struct of compressible numbers takes eleven times the memory of the same flat columns.** Its fields
get no bit packing, no bounds for pruning and no filter kernel, and reading one decodes all. A pull can
flatten it with computed columns. Leaf blocks for top-level structs remain the way to remove this cost.

A 30% pull of 1 GB of list columns, on one core at each end with TLS, alternating, in seconds:

| Link | Shardwire | The best of Flight plain, with Polars, LZ4 and Zstandard |
|---|---|---|
| Unshaped | 0.43 (0.32-0.47) | 0.59 (0.57-0.76), plain |
| 1 Gbit/s | 1.67 (1.50-1.71) | 1.72 (1.72-1.73), Zstandard |

## Surprises

- Arrow has no `take` for string views, so a query failed on a list of them. Expressions therefore see a
  plain form of each nested type, and the result is converted back by packing and unpacking it.
- That plain form allows nulls everywhere, so an update checks the column's non-nullable fields itself.
- DuckDB's `list_contains([], NULL)` is false, although it is NULL for any other list. We agree.
- `load` took a file's lists for vectors if its first 256 rows had one length, and failed on a later
  row. It now reads all lengths first, so a file of vectors has that column read twice.
- Ordered dictionaries are refused inside nested types, because only a whole column records its order.
