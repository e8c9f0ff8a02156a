# The dtypes of a Dask frame

Dask trusts a frame's declared dtypes, but Arrow chooses a dtype by each partition's own nulls and
dictionary. Joins lost rows, and categories their order ([EN3](bugs/EN3-dask-partition-dtypes.md),
[EN2](bugs/EN2-dask-categories.md)). So `read_array` must know the dtypes before it reads.

| Option for integers | Outcome |
|---|---|
| Nullable dtypes for every nullable field | Nearly every field is nullable, so all frames would change |
| `Int32` for int32 | `count * 20_000_000` overflows, where pandas' float64 does not |
| `Int64` for a column that has a null or is computed | Built first, and passed every case. But Dask's `describe`, `quantile` and `std` raise on it, `fillna(0.5)` fails, and `!=` drops nulls |
| `int64[pyarrow]` | `std` raises, and `fillna(0.5)` fills in 0 |
| The dtype of `read_pandas`: float64, or `Int64` if that would change a value | Chosen |

One query counts the nulls from the blocks' headers. A second one, with `where`, finds the nulls and
ranges of the columns that have any and of computed ones. If that fails, they become `Int64`.

A copy would then store floats. So `write_array` follows the frame's expression down to `read_array`,
through the operations that only select rows and columns, and restores those columns' types. After
any other operation they are float64, as in pandas. Testing the values instead would compute the
frame twice, and make the type depend on the data. Booleans with a null are `boolean`, because Dask
takes a column of objects for text.

| Option for categories | Outcome |
|---|---|
| Unknown, as before | Dask finds another order, and leaks its placeholder |
| The recorded ones | Appended strings would read as null |
| The recorded ones and the result of `SELECT DISTINCT` | Chosen |

The order of several unrecorded values of an ordered column is only in the blocks, so the client then
reads that column until it has seen them all. A computed ordered column is treated alike. Every task
carries the categories, so an unordered column with over 100,000 becomes strings.

Medians of three alternating runs on 4 shared cores, with two integer columns, a float and a dictionary:

| | 0.6.0 | Now |
|---|---|---|
| `read_array`, 100 rows | 20 to 21 ms | 40 to 47 ms |
| `read_array`, 20 million rows | 19 to 22 ms | 82 to 86 ms |
| The same with `compute` | 1,032 to 1,296 ms | 614 to 1,264 ms |

## Inspecting less

| Change | Effect |
|---|---|
| A Polars `Enum` takes no query | Its record has every value |
| Integers below 64 bits take no `min` and `max` | A float64 holds them all, so the headers suffice without `where` |
| If the shards' bounds exclude some for `where`, all queries have the filter | The cost follows the selection. Otherwise the filter may cost more than the column |
| One read serves all dictionary columns of up to 100,000 candidate rows | 300 columns: 2.5 s to 0.6 s |
| One count for 80 stored text columns, of the rows with an unrecorded value | 300 columns of 200,000 rows: 2.7 s to 0.4 s (0.6.0: 0.2 to 0.35 s). If it finds a row, those columns take one query each, as below |
| The same as 80 aggregates, `max(c NOT IN ...)` or `count(DISTINCT c)` | Rejected: 1.3 s and 4.7 s. Only filters work on a block's dictionary |
| One read up to 500,000 rows | Rejected: 300 columns of 200,000 rows took 9 s, and their queries 2.9 s |

Three runs each of `read_array` before that count, on 4 shared cores and 2 nodes:

| | 0.6.0 | Now |
|---|---|---|
| 300 dictionary columns, 1,000 rows | 0.20 to 0.26 s | 0.55 to 0.66 s |
| The same, 200,000 rows | 0.24 to 0.39 s | 2.81 to 2.97 s |
| `where="id < 10"` of 8 million rows with two large dictionaries, and `compute` | 0.04 to 0.10 s | 0.06 to 0.10 s |
| One dictionary column, 100 million rows | 0.02 s | 0.12 to 0.18 s |
| One int64 column with nulls, 100 million rows | 0.02 s | 0.08 to 0.10 s |

So a dictionary column costs about 10 ms, and 4 ns of a core for each row. By extrapolation, 3 TB
of 100-byte rows on 512 cores take 0.25 s for each such column, and on 32 cores 4 s. No rows move.
A computed column costs one evaluation, and a column that the frame later drops is still inspected,
so wide arrays should pass `columns`. Only a flag in the catalog, that a record has every stored
value, would spare those queries. It needs every write to maintain it, and was not built.

## Searching instead of counting

The counts above were not free: a node verifies every block that it aggregates. So `head()` took time
in proportion to the array, and evaluated `where` on all of it. One row proves that a column has a
null, a large integer or an unrecorded value. So stored columns now take a filter for such rows with a
`LIMIT`, which ends at the first ones, and which bounds and headers otherwise answer.

| Change | Effect, on 24 million rows and 3 shared cores |
|---|---|
| `x IS NULL AND where`, with a limit | 7 ms. `read_array(where=...).head()` took 0.42 s, and now about 0.1 s |
| `x >= 2^53 OR x <= -2^53` | 4 ms. `NOT BETWEEN` took 35 ms, because bounds do not exclude it beside nulls |
| More than 8 columns are searched with a read | `read_array` of 100 columns and 2 million rows: 83 ms instead of 207. For 3 columns both take about 42 ms, and the query was kept: a filter that bounds exclude took it 6 ms, and a read 13 |
| The lists of recorded categories share 160 kB, instead of 2 kB each | 5,000 categories: 35 ms instead of 58 |
| 400,000 rows show that a column has over 100,000 values | `DISTINCT` took 1.5 s for 200,000 values, whatever its `LIMIT` |

A computed integer or boolean still takes one evaluation, because nothing else shows that it has no
null. A dictionary with unrecorded values still takes `DISTINCT`, about 5 ns of a core for each row.
