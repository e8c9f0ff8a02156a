"""Refuses the values that DuckDB's Arrow export changes."""

from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.model.leaves import iterate_leaves

# The export drops the offset of a time, and has the padding of a bit string.
_LOSSY_TYPES = {"time with time zone", "bit"}
# These have values beyond decimal128(38, 0), or 24:00.
_WIDER_TYPES = {"hugeint", "uhugeint", "time", "time_ns"}
_NESTED_TYPES = {"list", "array", "struct", "tuple", "map"}


def check_duckdb_batches(
    relation: Any, batches: Iterable[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    columns = list(zip(relation.columns, map(_list_leaf_names, relation.types), strict=True))
    for name, type_names in columns:
        for type_name in _LOSSY_TYPES.intersection(type_names):
            raise InvalidRequestError(
                f"column {name!r} has the DuckDB type {type_name.upper()}, which Arrow lacks: "
                "cast it to VARCHAR"
            )

    def check_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
        for index, (name, type_names) in enumerate(columns):
            if _WIDER_TYPES.isdisjoint(type_names):
                continue
            for type_name, values in zip(type_names, iterate_leaves(batch[index]), strict=True):
                if type_name in _WIDER_TYPES and not _is_in_range(values, type_name):
                    raise InvalidRequestError(
                        f"column {name!r} has a {type_name.upper()} value that is out of range for "
                        f"{values.type}: cast it to VARCHAR"
                    )
        return batch

    return map(check_batch, batches)


def _list_leaf_names(duckdb_type: Any) -> list[str]:
    if duckdb_type.id not in _NESTED_TYPES:
        return [duckdb_type.id]
    # An array also lists its size.
    children = (child for _, child in duckdb_type.children if not isinstance(child, int))
    return [name for child in children for name in _list_leaf_names(child)]


def _is_in_range(column: pa.Array, type_name: str) -> bool:
    # The import takes 60 ms, and most writes do not need it.
    import pyarrow.compute as pc

    try:
        column.validate(full=True)
    except pa.ArrowInvalid:
        return False
    return type_name != "uhugeint" or (pc.min(column).as_py() or 0) >= 0
