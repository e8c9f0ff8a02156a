# FE1: defects in combinations of the features of 0.6.0

Found before the release by seeded sequences of calls against an independent model, and by requests at
their limits. No released version stored affected data.

| Trigger and effect | Cause and fix |
|---|---|
| Computed columns repeat a renamed or added column. A filter on the partitioned result missed rows, and `describe` named a wrong key. | Outputs inherited the source's field ID, which another output could have too, or have as its name. Outputs now have their names as IDs. The projection's digest already identifies the inputs for a refresh. |
| `create_array(mode="append")` stored nulls in a non-nullable column, and values that its Polars Enum lacks. | The worker staged the result without the checks of a client's write. It now runs them. |
| Widening an added column of 1,536 floats on a million rows took over 16 GB on a node, and an update 7 GB. Inside a struct, a read returned batches of 605 MiB. | A null vector has no stored or logical bytes, but its full size in Arrow (CT2). `get_null_size` now sizes the slices of expressions, updates and reads, and a widening skips nulls. No node then exceeded 1.3 GB, of which 0.7 GB is idle use. |
| An upsert copied a value to every row with its key, without a limit. | The copies now have the limit of an update's values. |
| `list_partitions` of 1,024 partitions, just after a delete, reported intact rows as lost. | It held no pin, and compaction freed its version. It now starts again with a pin if that has happened. |
| `create_array` of an aggregate raised an internal error if a key was a string view, as Polars writes. | Arrow cannot take rows of a view. The sampled keys are now cast first. |
| A query without rows failed if it had a column of nested UUIDs. | Arrow's `Schema.empty_table` cannot build that type. |
| Widening, an upsert, `coalesce` or a write beside JSON failed for a list or map of type null. | Arrow's cast from null to null gives the elements the length of the list array. `cast_array` avoids that cast. |

Tests: `tests/transfer/test_output_field_ids.py`, `tests/query/test_create_array.py`,
`tests/arrays/test_null_vectors.py`, `tests/query/test_keyed_changes.py`,
`tests/arrays/test_nested_conversions.py`, `tests/arrays/test_partitions.py`.
