# VC6, VC13: pandas' Parquet truncated nested nanoseconds, and nested timestamps with a zone are slow

- **Found by:** A model that tested the conversion to pandas.
- **Symptom:** `to_parquet` of a frame from `read_pandas` wrote nested nanoseconds as microseconds (VC6). Lists of
  zoned timestamps took 9 to 38 times Arrow's time, and Dask's `read_array` queried each dictionary column (VC13).
- **Cause:** NumPy has no zones, so each element is an object, for which Arrow infers microseconds.
- **Fix of VC6:** A column whose objects have nanoseconds is an extension array of the same objects, which gives Arrow
  the conversion of a write. Its dtype is named `object`, so pandas reads the file without Shardwire.
  In Dask the type decides, not the values. Lists without a zone are `datetime64` arrays, as in Arrow.
- **VC13, in part:** Datetimes are built by `tzinfo.fromutc`, and collections are spaced out meanwhile.
  [Dask shares one query](../dask-dtypes.md) between 80 dictionary columns. CPU time of `read_pandas` for 500,000 lists
  of 4 elements, three alternating runs on 2 shared cores:

| Elements | 0.6.0, which lost the zone | Now | The conversion alone before, one run |
|---|---|---|---|
| `us`, UTC | 0.27 to 0.36 s | 0.72 to 0.78 s | 1.0 s |
| `us`, Europe/Paris | 0.19 to 0.20 s | 0.67 to 0.77 s | 1.9 s |
| `ns`, Europe/Paris | 0.16 to 0.17 s | 2.66 to 2.75 s | 4.8 s |

- **What remains:** pandas takes about 1 us to create a Timestamp. `types_mapper=pd.ArrowDtype` creates none.
- **Failed attempts:**

| Rows | Outcome |
|---|---|
| Arrow's, `datetime64` | Loses the zone (NT2) |
| Slices of a `DatetimeArray` | 2.1 s, or 0.5 s by a private constructor. Arrow infers no type for such rows |
| `pd.ArrowDtype` by default | No copy, but `pd.read_parquet` refuses the dtype's name in its own file |
| A subclass of `NumpyExtensionArray`, to keep `.str` | pandas refused `.str` all the same, and `memory_usage(deep=True)` raised |

- **Cost:** Such a column has no `.str`, and `select_dtypes(object)` omits it. `astype(object)` restores both, and the
  truncation. So does a concatenation with an ordinary column of objects.
- **Test:** `test_parquet_file_of_a_frame_keeps_nested_nanoseconds` and the tests after it,
  and the last two of `tests/engines/test_dask_types.py`.
- **Structs:** Their dicts are now filled field by field. 400,000 structs with a null integer and a
  float take 0.14 to 0.15 s of CPU time instead of 0.32 to 0.39. Arrow takes 0.14 to 0.26 s.
