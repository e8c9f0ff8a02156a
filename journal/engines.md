# Pushdown from DuckDB, Polars, Dask and pyarrow

A reader was single-use and took no filter from an engine, so DuckDB was 14x and Polars 40x slower on an
array than on Parquet files. All figures: `python -m benchmarks.engines`, two nodes and the client on the
same three cores of a busy Xeon host, TLS, Python 3.11, snappy Parquet in the page cache.

## What the engines do

Read in the installed sources of DuckDB 2.0.1, Polars 2.2, Dask 2027.1 and pyarrow 27.

- DuckDB calls `type(dataset).scanner(dataset, columns=, filter=)` and trusts the result. It withholds
  every predicate that a NaN could satisfy, and all of them if the schema has a view type.
- Polars gives a source the predicate after type coercion, and only if it is row-wise. Its row limit
  applies *before* the predicate, so it is our `rows`, not our `limit`. Its JSON form turns infinities
  into null, so the structure comes from JSON and the values from `meta.pop()`.
- A pyarrow expression has no public structure. Its pickle is an IPC file whose schema metadata repeats
  keys, which only the C data interface preserves. Substrait would need protobuf.
- Dask data frames ignore annotations, and fuse the read with the following steps. A scheduler plugin
  finds the row range inside the fused task. A host restriction exempts a task from queuing, so none is
  set if it excludes no worker. `from_map` passes no `columns` for an empty selection unless the
  parameter is required, and converts decimals and bytes to text unless that is switched off.

Both translators produce one small tree, and one function formats it. Translation is exact or absent:
a superset with a second check would have to fetch the filter's columns, often the widest ones.

**The differential test found one wrong answer**, in 1 of 27 further runs of 500 predicates. Arrow's
`is_in` was a conjunction, `x IS NOT NULL AND x IN (...)`. With a value type that SQL refuses, only the
first term was pushed, and Arrow did match nulls there. It is now one node.

## A dataset in Python

| Option | Result |
|---|---|
| Subclass over no native dataset, or an empty one | Joins, unions and `Scanner.from_dataset` bypass Python, so they would get a null pointer or no rows. Not built. |
| Subclass of `Scanner` | Could be rescanned and needs no Arrow threads, but its native pointer cannot be set, and `write_dataset` uses it. Not built. |
| Row ranges as files of a `PyFileSystem` | Right for every consumer, but copies each range and has no pushdown. **Used for native consumers.** |
| `Scanner.from_batches` over a reader | Streams, but runs once. Arrow read 1.2 GB ahead of a stalled consumer. **Used for `scanner`.** |

With the last, a process that exited during a scan aborted, because an Arrow thread was inside Python.
An exit hook now stops those threads first.

## Pins

The object owns a pin. An unpickled copy takes another in a thread, since a scheduler's event loop may be
unpickling, and all copies in a process share it. The original outlives its last pickling by 5 s. Reads
share the object's pin: a pin and its release took 9 ms, of 56 ms for a selective read.

An idle Dask scheduler kept the pin of a finished computation for ever: it logs the last 1,000 messages to
each worker, tasks included. After a failed task, the state of the forgotten read task stayed reachable too.
The plugin clears both once the scheduler has forgotten such tasks.

A pickle holds the user's token. A credential for one version would be safer, but the cluster has no such
principal.

## Speed

Speedup over Parquet of `sum(value) GROUP BY site`, by the share of the rows that the filter selects.

| Step, 10 million rows | DuckDB 1% / 10% / 50% | Polars | Dask, `where=` | One shard |
|---|---|---|---|---|
| Pushdown alone, opening the array for each query | 1.28 / 0.82 / 0.40 | 0.69 / 0.46 / 0.31 | 2.10 / 1.93 / 1.29 | 1.59 |
| Opened once, shared pin, larger chunks, a faster gather | 1.55 / 1.01 / 0.62 | 0.81 / 0.68 / 0.41 | 2.56 / 2.05 / 1.62 | 1.81 |

[The manual](../docs/engines.md#speed) has the final figures for 20 million rows. In three runs of
those, the read of one shard had 1.99x, 1.93x and 2.02x.

**Chunks.** A request costs about 4 ms of CPU, and chunks had 2 MiB. With 16 MiB and nothing else changed,
a read of half the rows of two columns took 122 ms instead of 204 ms, and the nodes' CPU fell from 308 ms to
186 ms. With 48 MiB, a whole shard took 188 ms instead of 220 ms. Chunks now grow until there are two for
each core. Dividing the cores among a process's reads took Dask's 10% case from about 330 ms to 300 ms,
near the noise. Unmerged pieces save the nodes what they cost the client (82 ms against 76 ms).

**The limit.** At 50%, Polars needs 87 ms to aggregate the selected rows when they are already in memory,
and 106 ms for its whole Parquet query. Decoding and sending cannot fit in the difference on the same cores.
Only a pushed aggregate could win, which these interfaces do not offer; `query` does it. At 1% the
fixed costs dominate: of 42 ms, 4 open the read, 21 count and 15 fetch. The nodes use 74 ms of CPU, about
half of it outside the kernels. Fetching without a count first is the next step.

A whole shard takes 80 ns of CPU for each row of 88 bytes, against 176 ns for Parquet. About half of the
client's part is the decoding kernel, and a quarter is receiving and decrypting.

### Rejected

- **Decoding by tiles** (`experiments/engines/tiled_decoding.py`): dictionary strings 8.6 to 5.6 ns a row,
  scaled floats with nulls 3.7 to 3.0, but dense nulls 2.2 to 2.9. After the shared copy loop had become
  faster, strings gained nothing (4.8 to 4.6), also with 32-byte records as elements.
- **String views for Polars**, taken from the block's dictionary by `numpy.take`: 87 to 85 ms at 10%, and
  226 to 209 ms at 50%. Too little for a second output type.
- **Pushing `frame[mask]` down in Dask.** Not built. It needs private optimizer classes, and changes row
  labels and the dtypes of integers with nulls. Restricting it to plans that ignore labels looks unsound,
  because the optimizer caches a rewrite by name before it knows all consumers.
