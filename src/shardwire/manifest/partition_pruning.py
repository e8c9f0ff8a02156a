"""Finds the partitions that can have a row on which a filter is true, by hashing its constants."""

import math
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from shardwire.expressions import Filter
from shardwire.expressions.conditions import (
    And,
    Condition,
    HasKey,
    InRanges,
    InStrings,
    IsNotNull,
    Not,
    Or,
)
from shardwire.expressions.data_types import get_compute_type
from shardwire.expressions.hashing import hash_columns
from shardwire.expressions.literals import build_physical_array
from shardwire.model.metadata import Version
from shardwire.model.schema import deserialize_schema, get_field_id, has_string_blocks

# More keys than this are in nearly every partition.
_MAX_KEY_COUNT = 4096


def list_excluded_partitions(version: Version, row_filter: Filter | None) -> frozenset[int]:
    """Return the indices of the shards of the partitions in which no row matches."""
    if row_filter is None or not version.ordering.partition_by:
        return frozenset()
    schema = deserialize_schema(version.schema)
    field_ids, columns = list(map(get_field_id, schema)), []
    for column in map(field_ids.index, version.ordering.partition_by):
        data_type = schema.field(column).type
        # The tests of a float16 column have bit patterns.
        if pa.types.is_float16(data_type) or pa.types.is_null(data_type):
            return frozenset()
        if (values := _list_values(row_filter.test, column, _get_key_type(data_type))) is None:
            return frozenset()
        columns.append(values)
    slices, shape = version.list_published_shards(), tuple(map(len, columns))
    if (key_count := math.prod(shape)) > _MAX_KEY_COUNT:
        return frozenset()
    partitions: set[int] = set()
    if key_count:
        combinations = np.unravel_index(np.arange(key_count), shape)
        hashes = hash_columns(map(pa.Array.take, columns, combinations), key_count).to_numpy()
        partitions.update((hashes % len(slices)).tolist())
    indices = range(len(version.shards))
    return frozenset(indices).difference(*(indices[slices[each]] for each in partitions))


def _get_key_type(data_type: pa.DataType) -> pa.DataType:
    """Return a type whose values have the same hashes."""
    if has_string_blocks(data_type):
        return pa.large_binary()
    return pa.uint8() if pa.types.is_boolean(data_type) else get_compute_type(data_type)


def _list_values(test: Condition, column: int, key_type: pa.DataType) -> pa.Array | None:
    """Return a superset of the column's values in the rows that pass `test`, if it is small."""
    match test:
        case And(operands):
            known = [_list_values(operand, column, key_type) for operand in operands]
            return min((each for each in known if each is not None), key=len, default=None)
        case Or(operands):
            parts = [pa.nulls(0, key_type)]
            for operand in operands:
                if (values := _list_values(operand, column, key_type)) is None:
                    return None
                parts.append(values)
            return pa.concat_arrays(parts)
        case Not(IsNotNull(tested)) if tested == column:
            return pa.nulls(1, key_type)
        case InStrings(tested, strings) if tested == column:
            return pa.array(strings, key_type) if len(strings) <= _MAX_KEY_COUNT else None
        case InRanges(tested, ranges) if tested == column and len(ranges) <= _MAX_KEY_COUNT:
            return _enumerate_ranges(ranges, key_type)
        case HasKey(columns, keys) if column in columns:
            return keys[columns.index(column)].cast(key_type).unique()
    return None


def _enumerate_ranges(
    ranges: Sequence[tuple[float, float]], key_type: pa.DataType
) -> pa.Array | None:
    if pa.types.is_floating(key_type):
        are_points = all(low == high for low, high in ranges)
        return pa.array([low for low, _ in ranges], key_type) if are_points else None
    if sum(high - low + 1 for low, high in ranges) > _MAX_KEY_COUNT:
        return None
    values = (value for low, high in ranges for value in range(int(low), int(high) + 1))
    return build_physical_array([*values], key_type)
