# RT1, RT2: some rows that an engine had saved did not return to their array

- **Found by** a model that read 100-odd column types through pandas, Polars and DuckDB, saved them as Parquet and
  CSV, and appended and upserted each file.

| Case | Symptom | Fix |
|---|---|---|
| Binary values in CSV | pandas writes `b'abc'` and DuckDB `\xFF`. That text was stored as the bytes, without an error. | A value that is entirely in one of these forms is decoded, if its column is binary. Export escapes such a value ([GR1](GR1-bytes-depend-on-the-header.md)). |
| Local mean time in pandas' CSV | The offset `-04:56:02` was refused. | An offset may have seconds. |
| Maps in pandas' Parquet | pandas saves each entry as a list, which was refused. | A list of two elements converts to an entry. |
| Nested durations in DuckDB's Parquet | Refused as 12 bytes | `INTERVAL` is decoded at any depth. |

- **Tests.** `test_bytes_return_from_csv` and those after it in `tests/arrays/test_converted_writes.py`.
- **Cost.** One pattern match for each binary value of a CSV file, and a Python call for each escaped one.

## What does not return

- **RT2, open.** DuckDB 2.0 writes a null vector to Parquet with a repetition level for each element. Arrow's
  reader refuses that file, and nothing is stored. Only another Parquet decoder could read it. The error says to cast the
  column to a list before saving it. Test: `test_null_vectors_return_from_duckdb_parquet`, expected to fail.
- **Nested values in CSV** are refused. Polars cannot write them, and pandas writes NumPy's rounded display.
- **The engine cannot save it.** pandas fails on maps whose keys and values have no common type, and on nested UUIDs,
  nanosecond times and unsigned integers from 2^63. Polars and DuckDB lack some types, such as `decimal256`.
- **The engine changes the value.** pandas saves NaN as null, and in CSV also the empty string. Polars rounds the
  offset of a local mean time to minutes.
