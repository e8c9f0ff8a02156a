# The first scan

**Problem.** A pull plus a first scan lost to Flight plus pyarrow. The scan took 0.43 s against 0.09
on the sensor table, and 0.9 s against 0.05 on 202 columns.

On one core, a 48 MiB shard of the wide table took 540 ms. Decoding it took 89 ms. Most of the rest
was Python and Arrow overhead for each of 324 state columns of each extent, and the coordinator
spent another 105 ms in merging them. Random int64 columns were cast to decimals to be summed.

**Decision.** Without `GROUP BY`, one kernel call per extent reduces all bare columns.

- Counts and numeric extremes come from block headers. Sums read every value. A stored sum was not
  built: it would change the format and help only unfiltered queries.
- Integer sums add the upper and lower 32 bits separately, so they are exact without decimals.
- A string extreme compares a dictionary prefix until it loses once, and then skips its rows.
- A filter gathers first. Gathered blocks have exact statistics, so the same kernel applies.
- A state is one MessagePack list, not one Arrow column per accumulator. The wide table's final merge
  went from 105 ms to between 12 and 22.

CPU seconds per logical GB from `python -m benchmarks.codecs --selectivities 0.3`, as medians of three
alternating runs. Only eight other single-core benchmarks ran beside them. Cells are 0.1.0 / now /
pyarrow on plain arrays. The second column reads every value.

| Table | All rows | A scattered half |
|---|---|---|
| events | 0.63 / 0.11 / 0.31 | 0.62 / 0.25 / 0.43 |
| wide | 4.17 / 0.47 / 0.51 | 7.52 / 0.78 / 0.85 |
| text | 0.28 / 0.16 / 0.32 | 0.48 / 0.23 / 0.40 |
| nulls | 0.85 / 0.11 / 0.22 | 0.94 / 0.22 / 0.57 |
| nycflights | 0.86 / 0.10 / 0.42 | 1.43 / 0.27 / 0.39 |
| incompressible | 1.46 / 0.10 / 0.05 | 1.24 / 0.28 / 0.20 |

For three aggregates over 1,000 rows, a worker's scan went from 270 to 150 µs and the final result
from 360 to 64 µs. Parsing and planning a new statement still takes 0.6 to 0.95 ms in each process.

## GROUP BY

Grouped scans remain slower than pyarrow. These runs alternated in one process while other cores
were busy, on 40,000-row extents.

| Option, against Acero in the same build | Result |
|---|---|
| NumPy `bincount` and `ufunc.at` on small keys ([patch](experiments/numpy_dense_groups.patch)) | About 15% less time: each call is another pass with its own bounds checks. Rejected. |
| One Numba kernel on small keys, two or three accumulators | 21 → 12 ms and 25 → 15 ms per 48 MiB. Kept. |
| The same with 22 or more accumulators | No gain, or up to 20% slower. Those queries use Acero. |
| Decoding all bare columns in one call | 9% less on the wide table. `SELECT *` of a few rows: 11.4 → 5.4 ms. |

| CPU s/GB | 0.1.0 | Now | pyarrow |
|---|---|---|---|
| events: `avg` and `count` by `site` | 0.34 | 0.20 | 0.21 |
| events: four `avg` by `channel` | 0.43 | 0.32 | 0.14 |
| nulls: eleven `avg` | 1.15 | 1.13 | 0.34 |
| wide: 121 `avg`, in extents of 1,500 rows | 6.7 | 7.2 | 0.68 |

Each extent yields its own state, which for 1,000 groups can be as large as a small extent.
Accumulators that live across extents would remove that cost; they were not built.

## What went wrong

- The first version read Arrow's scalar in its own unit and rebuilt it in the declared type. That gave
  a wrong maximum after `coalesce` changed a decimal's scale. A comparison with 0.1.0 found it.
- The same comparison showed that Arrow's `min` and `max` discard the values before a signalling NaN,
  in 0.1.0 too. Their inputs are now multiplied by 1.

## Open

A 202-column statement is parsed three times in sequence: by the control process, the coordinator and
each worker. With planning, that is about 60 ms. sqlglot's compiled build would shorten it, but the
package index had none for the required version.
