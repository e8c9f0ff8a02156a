# NT1: the elements of nested columns skipped the rules for columns

Found by an independent test before the first release of nested types, so no stored data is affected.

- **Cause:** Each check or conversion of input looked at a column's top-level type, which was
  complete until lists, structs and maps were accepted.
- **Fix:** `leaves.py` visits and rebuilds the leaves of any type, and each rule runs on every leaf.
  Refusing nested input with such leaves was shorter, but would refuse ordinary Spark files.

| Input | Effect before the fix |
|---|---|
| DuckDB's `TIMETZ`, `BIT` or `UHUGEINT` in a list | Stored without the offset, with padding, or as -1 |
| Spark's Julian dates in a list or struct | 1500-03-01 was stored as 1500-03-10 |
| INT96 times in a list or struct | Nanoseconds were cut, or the year 9999 became 1815 |
| JSON in a list or struct | Refused |
| Export of Polars' nested strings or categories to Parquet | Failed |

The same test found these, with other causes.

| Input | Cause and fix |
|---|---|
| `[{"a": 1}, {"b": 2}]` appended to a map column stored both keys in both rows | The dicts became structs before the array's type was known, and the exactness check compared with those structs. The conversion now consults the original objects. |
| Widening a list view raised an internal error | Arrow's cast of a list view returns an invalid array. Nested casts now go through the plain form. |
| A stream of slices of one list column took quadratic time | Each slice unpacked the validity and the offsets of the whole child array. The packer now trims the child first: 1.6 million lists in slices of 8,192 took 6.6 s of CPU, and take 0.26 s. |
| `create_array` with an alias in a chain of 16 or more `OR`-ed equalities | The tokenizer makes the chain one token, whose columns have no text span. The chain is now written again. |
| `create_array` ignored `timeout` when it ran as a pull, and raised `DataUnavailableError` for a published array whose replication stalled | An explicit `timeout` is the pull's deadline. The stall raises `OutcomeUnknownError`. |

Tests: `tests/arrays/test_nested_conversions.py`, `tests/encoding/test_nested.py`,
`tests/query/test_create_array.py`.
