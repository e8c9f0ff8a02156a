# VL1, VL2: Dask's P2P shuffle changed nested values

- **Found by:** A model that tested clients and values.
- **Symptom:** After a `merge` on a distributed scheduler, `write_array` stored rounded integers, lists
  without their zone, and integers for nanoseconds (VL1). After `sort_values` it refused them (VL2).
- **Cause:** The shuffle converts each partition to Arrow and back with Arrow's own functions.
- **Fix:** The scheduler's plugin gives each shuffle that depends on `read_array` another
  specification, `client/dask_shuffle.py`, which pickles the columns of containers. So the objects
  arrive as they left, as in Dask's other shuffles, and no rule for each type is needed. Every worker
  of a shuffle unpickles the specification, so all agree. Other frames' shuffles are untouched.

| Other option | Outcome |
|---|---|
| An extension dtype for every nested column | All would lose `.str`, and Parquet files would get an extension type |
| Replace Dask's conversion functions | A worker that has read no partition would not have imported them |
| Set `dataframe.shuffle.method` | It is global, and `shuffle_method="p2p"` overrides it |
| One pickle for each row | Built first. Lists of strings took 4.6 to 5.4 s in the table below |

- **Test:** `tests/engines/test_dask_shuffle.py`.
- **Cost:** It subclasses two private classes of `distributed`. Seconds to read and shuffle 500,000
  rows, three runs on 3 shared cores:

| Column | 0.6.0 | Now |
|---|---|---|
| float64 | 0.26 to 0.52 | 0.22 to 0.38 |
| 16 floats | 0.71 to 1.04 | 0.89 to 1.45 |
| A struct of two numbers | 0.87 to 1.75 | 0.99 to 1.83 |
| A list of two strings | 0.60 to 0.70 | 0.87 to 1.04 |
