"""Builds the state of a GROUP BY on stored columns from the grouping kernel's totals."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import copy_verified_blocks
from shardwire.encoding.grouping import HIGH_SUM, MAX, MIN, NULLS, SUM, KeyDomain, aggregate_groups
from shardwire.encoding.jit import Words
from shardwire.model.schema import has_string_blocks
from shardwire.query.aggregation import StateColumn
from shardwire.query.batches import RowBatch

_ACCUMULATORS: dict[str | None, int] = {"sum": SUM, "min": MIN, "max": MAX}


def can_group_blocks(column: StateColumn) -> bool:
    if column.column_index is None or column.type == pa.null():
        return column.function == "count_all"
    if column.function is None:
        return not pa.types.is_floating(column.type)
    is_number = not has_string_blocks(column.type)
    return column.function == "count" or (column.function in _ACCUMULATORS and is_number)


class BlockGroups:
    def __init__(self, columns: Sequence[StateColumn], schema: pa.Schema) -> None:
        """`columns` start with at least one key, and all satisfy `can_group_blocks`."""
        self._columns = columns
        self._schema = schema
        key_indices, functions, float_indices = [], dict[int, int](), set()
        for column in columns:
            if (index := column.column_index) is None:
                continue
            if column.function is None:
                key_indices.append(index)
                continue
            bit = 1 << _ACCUMULATORS[column.function] if column.function in _ACCUMULATORS else 0
            functions[index] = functions.get(index, 0) | bit
            if pa.types.is_floating(column.type):
                float_indices.add(index)
        self._column_indices = [*key_indices, *functions]
        self._positions = {index: position for position, index in enumerate(functions)}
        self._functions = list(functions.values())
        self._is_float = [index in float_indices for index in functions]

    def compute_state(self, batch: RowBatch) -> pa.Table | None:
        """Return None if the values of this batch do not suit the kernel."""
        table = copy_verified_blocks(batch.take_columns(self._column_indices))
        groups = aggregate_groups(table, batch.selections, self._functions, self._is_float)
        if groups is None:
            return None
        arrays = list(map(_build_keys, self._schema.types, groups.domains, groups.digits))
        for column in self._columns[len(arrays) :]:
            if column.column_index is None:
                arrays.append(pa.array(groups.row_counts))
                continue
            totals = groups.accumulators[self._positions[column.column_index]]
            counts = groups.row_counts - totals[NULLS]
            if column.function == "count":
                arrays.append(pa.array(counts))
            else:
                high = totals[HIGH_SUM] if column.function == "sum" else 0
                words = totals[_ACCUMULATORS[column.function]]
                arrays.append(_build_numbers(column.type, words, counts > 0, high))
        return pa.Table.from_arrays(arrays, schema=self._schema)


def _build_keys(data_type: pa.DataType, domain: KeyDomain, digits: Words) -> pa.Array:
    if not has_string_blocks(data_type):
        return _build_numbers(data_type, digits - 1 + domain.minimum, digits > 0)
    buffers = [None, pa.py_buffer(domain.offsets), pa.py_buffer(domain.text)]
    strings = pa.Array.from_buffers(pa.large_binary(), domain.digit_count - 1, buffers)
    return strings.take(pa.array(digits - 1, mask=digits == 0)).cast(data_type)


def _build_numbers(
    data_type: pa.DataType, words: Words, is_valid: NDArray[np.bool_], high: Words | int = 0
) -> pa.Array:
    """Return the floats with the bits `words`, or the physical values `(high << 32) + words`."""
    values: NDArray[np.generic]
    if pa.types.is_boolean(data_type):
        values = np.packbits(words != 0, bitorder="little")
    elif pa.types.is_floating(data_type):
        values = words.view(np.float64).astype(f"f{data_type.byte_width}")
    elif data_type.byte_width <= 8:
        values = words.astype(f"i{data_type.byte_width}")
    else:
        upper = (high + (words >> 32)) >> 32
        limbs = [(high << 32) + words, upper, upper >> 63, upper >> 63]
        values = np.stack(limbs[: data_type.byte_width // 8], axis=1)
    validity = None if is_valid.all() else pa.py_buffer(np.packbits(is_valid, bitorder="little"))
    return pa.Array.from_buffers(data_type, len(words), [validity, pa.py_buffer(values)])
