# NT2: two nested types lack Arrow kernels (open)

Both raise an error, and change no value.

- **Polars `Categorical` in a list or struct:** `read_pandas` and `dask.read_array` fail, because
  pyarrow cannot decode a nested dictionary of string views. An array reads back with the schema
  that it was written with, so the reader cannot choose another type. Write `frame.to_arrow()` instead.
- **UUID in a list, struct or map:** `CASE` and `coalesce` on the whole value can fail, because Arrow
  has no builder for extension types. The compute type keeps the extension so that an element is
  still a UUID. Select the element first.

Tests: the expected failures in `tests/arrays/test_nested_conversions.py`.
