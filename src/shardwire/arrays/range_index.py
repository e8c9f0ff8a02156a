"""A pandas RangeIndex, which Arrow has only as metadata that a change of the rows makes stale."""

import json
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import accumulate, pairwise

import numpy as np
import pyarrow as pa

from shardwire.errors import InvalidRequestError


def find_range_index(schema: pa.Schema) -> tuple[str, range] | None:
    """Return the name and the values of a named pandas RangeIndex."""
    with suppress(ValueError, LookupError, TypeError):
        [index] = schema.pandas_metadata["index_columns"]
        if index["name"] is not None and str(index["name"]) not in schema.names:
            return str(index["name"]), range(index["start"], index["stop"], index["step"])
    return None


def add_index_field(schema: pa.Schema, name: str) -> pa.Schema:
    """Append the column `name`, and tell pandas that it is the index."""
    metadata = schema.pandas_metadata
    types = {"pandas_type": "int64", "numpy_type": "int64", "metadata": None}
    metadata["columns"].append({"name": name, "field_name": name, **types})
    metadata["index_columns"] = [name]
    schema = schema.append(pa.field(name, pa.int64()))
    return schema.with_metadata(schema.metadata | {b"pandas": json.dumps(metadata)})


def add_index_column(
    schema: pa.Schema, batches: Iterable[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    """Append the labels of the batches' own ranges, or else those of the range of `schema`."""
    index = find_range_index(schema)
    assert index is not None
    name, labels = index
    error = InvalidRequestError(
        f"the range of the pandas index {name!r} does not match the rows: write it as a column"
    )
    for batch in batches:
        may_start_range = len(batch) and (not labels or labels == index[1])
        if may_start_range and (own := find_range_index(batch.schema)) and own != index:
            index, labels = own, own[1]
        taken, labels = labels[: len(batch)], labels[len(batch) :]
        if len(taken) != len(batch) or index[0] != name:
            raise error
        yield batch.append_column(name, pa.array(np.fromiter(taken, np.int64, len(taken))))
    # Data without rows, such as `schema.empty_table()`, can have any range.
    if labels and labels != index[1]:
        raise error


def is_range_consistent(schema: pa.Schema, part_ranges: Sequence[range]) -> bool:
    """Return whether the parts either all repeat the range of `schema`, or tile it in order."""
    if not (index := find_range_index(schema)) or {*part_ranges} <= {index[1]}:
        return True
    offsets = pairwise(accumulate(map(len, part_ranges), initial=0))
    tiles = [index[1][start:stop] for start, stop in offsets]
    return tiles == list(part_ranges) and sum(map(len, tiles)) == len(index[1])


def build_missing_column_error(name: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"the array has no column for the labels of the pandas index {name!r}: create it from "
        "tables with preserve_index=True, or discard the labels with preserve_index=False or "
        "the --columns of `shardwire load`"
    )


def check_ranges_repeat(
    schema: pa.Schema, batches: Iterable[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    """Refuse a batch whose labels would be lost, because `schema` has another range for them."""
    index = find_range_index(schema)
    for batch in batches:
        own = find_range_index(batch.schema) if len(batch) else None
        if index and own and own[0] == index[0] and own[1] != index[1]:
            raise build_missing_column_error(own[0])
        yield batch


def remove_stale_range_index(schema: pa.Schema, row_count: int | None = None) -> pa.Schema:
    """Keep only a range that has `row_count` labels, or that merely numbers the rows."""
    with suppress(ValueError, LookupError, TypeError, OverflowError, RecursionError):
        metadata = schema.pandas_metadata
        [index] = metadata["index_columns"]
        labels = range(index["start"], index["stop"], index["step"])
        if len(labels) != row_count and (index["name"], labels.start, labels.step) != (None, 0, 1):
            text = json.dumps(metadata | {"index_columns": []})
            return schema.with_metadata(schema.metadata | {b"pandas": text})
    return schema
