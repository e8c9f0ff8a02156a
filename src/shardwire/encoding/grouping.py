"""Grouped aggregates for integer keys of a small range, which need no hash table."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from shardwire.encoding.arrow import flatten_arrays, get_format
from shardwire.encoding.bits import (
    INT64_MAX,
    INT64_MIN,
    allocate_words,
    fill_elements,
    find_range,
    get_range_width,
    subtract_wrapping,
    unsigned,
)
from shardwire.encoding.buffers import read_column, read_validity
from shardwire.encoding.floats import convert_bits
from shardwire.encoding.jit import BufferList, Words, expanded_subroutine, kernel, subroutine
from shardwire.encoding.layout import FLOAT, SIGNED, UNSIGNED
from shardwire.encoding.nulls import drop_nulls
from shardwire.encoding.reduction import COUNT_FUNCTION, FUNCTION_CODES, MAX_FUNCTION, SUM_FUNCTION
from shardwire.schema import is_supported_type

_MIN_SLOT_LIMIT = 4096
_RESULT_TYPES: dict[int | None, pa.DataType] = {
    SIGNED: pa.int64(),
    UNSIGNED: pa.uint64(),
    FLOAT: pa.float64(),
}


@subroutine
def _allocate_filled(count: int, value: int) -> Words:
    words = allocate_words(count)
    fill_elements(words, value)
    return words


@expanded_subroutine
def _add_key(keys: Words, validity: Words, slots: Words, slot_count: int) -> int:
    """Make keys the highest digit of slots. Returns the new slot count, or 0 if it is too large."""
    minimum, maximum = find_range(drop_nulls(keys, validity), 0)
    if get_range_width(minimum, maximum) > 32:
        return 0
    # Digit 0 stands for null.
    for row in range(len(slots)):
        is_valid = validity[row] if len(validity) else 1
        slots[row] += (subtract_wrapping(keys[row], minimum) + 1) * slot_count & -is_valid
    slot_count *= maximum - minimum + 2
    return slot_count if slot_count <= max(len(slots), _MIN_SLOT_LIMIT) else 0


@expanded_subroutine
def _accumulate_integers(
    values: Words, kind: int, function: int, slots: Words, slot_count: int
) -> Words:
    totals = _allocate_filled(slot_count, 0 if function == SUM_FUNCTION else INT64_MAX)
    if function == SUM_FUNCTION:
        for row in range(len(slots)):
            totals[unsigned(slots[row])] += values[row]
        return totals
    # With these bits inverted, every extreme is a signed minimum.
    mask = (INT64_MIN if kind == UNSIGNED else 0) ^ (-1 if function == MAX_FUNCTION else 0)
    for row in range(len(slots)):
        totals[unsigned(slots[row])] = min(totals[unsigned(slots[row])], values[row] ^ mask)
    for slot in range(slot_count):
        totals[slot] ^= mask
    return totals


@expanded_subroutine
def _accumulate_floats(
    values: Words, value_bits: int, function: int, slots: Words, slot_count: int
) -> Words:
    # A word with all bits set is a NaN.
    words = _allocate_filled(slot_count, 0 if function == SUM_FUNCTION else -1)
    totals = words.view(np.float64)
    for row in range(len(slots)):
        slot, value = unsigned(slots[row]), convert_bits(values[row], value_bits)
        total = totals[slot]
        if function == SUM_FUNCTION:
            totals[slot] = total + value
        elif total != total or (value > total if function == MAX_FUNCTION else value < total):
            totals[slot] = value
    return words


@kernel
def _accumulate_groups(
    buffers: BufferList, formats: Words, row_count: int, functions: Words
) -> tuple[Words, Words]:
    """Return one row of each group, and each function's value counts and results by group.

    The columns are the keys, then one input per function. There are no groups if the keys have too
    large a range.
    """
    key_count = len(formats) // 3 - len(functions)
    slots, slot_count = _allocate_filled(row_count, 0), 1
    for column in range(key_count):
        keys, validity = read_column(buffers, formats, column, row_count)
        slot_count = _add_key(keys, validity, slots, slot_count)
        if slot_count == 0:
            return slots[:0], slots[:0]
    row_counts, rows = _allocate_filled(slot_count, 0), allocate_words(slot_count)
    for row in range(row_count):
        row_counts[unsigned(slots[row])] += 1
        rows[unsigned(slots[row])] = row
    used_slots, group_count = allocate_words(slot_count), 0
    for slot in range(slot_count):
        used_slots[group_count], rows[group_count] = slot, rows[slot]
        group_count += row_counts[slot] > 0

    results = allocate_words(2 * len(functions) * group_count)
    for index in range(len(functions)):
        column, function = key_count + index, functions[index]
        kind, value_bits = formats[3 * column], formats[3 * column + 1]
        if function == COUNT_FUNCTION:
            values = validity = read_validity(buffers, formats, column, row_count)
        else:
            values, validity = read_column(buffers, formats, column, row_count)
        # Null rows go to an extra slot.
        value_slots = allocate_words(row_count) if len(validity) else slots
        totals = null_counts = _allocate_filled(slot_count, 0)
        for row in range(len(validity)):
            null_counts[unsigned(slots[row])] += 1 - validity[row]
            value_slots[row] = slots[row] if validity[row] else slot_count
        if function != COUNT_FUNCTION and kind == FLOAT:
            totals = _accumulate_floats(values, value_bits, function, value_slots, slot_count + 1)
        elif function != COUNT_FUNCTION:
            totals = _accumulate_integers(values, kind, function, value_slots, slot_count + 1)
        for group in range(group_count):
            slot = used_slots[group]
            results[2 * index * group_count + group] = row_counts[slot] - null_counts[slot]
            results[(2 * index + 1) * group_count + group] = totals[slot]
    return rows[:group_count], results


def _get_kind(data_type: pa.DataType) -> int | None:
    is_primitive = pa.types.is_primitive(data_type) and is_supported_type(data_type)
    return get_format(data_type)[0] if is_primitive else None


def aggregate_groups(
    keys: Sequence[pa.Array], aggregates: Sequence[tuple[str, pa.Array]]
) -> tuple[Words, list[pa.Array]] | None:
    """Return one row of each group, and the 64-bit results of each function on its values.

    Returns None for other types than numbers, and for keys that are floats or have a large range.
    Extremes skip NaN, and integer sums wrap around.
    """
    kinds = [_get_kind(values.type) for _, values in aggregates]
    if not keys or None in kinds or any(_get_kind(key.type) in (None, FLOAT) for key in keys):
        return None
    buffers, formats = flatten_arrays([*keys, *(values for _, values in aggregates)])
    functions = [FUNCTION_CODES[function] for function, _ in aggregates]
    rows, results = _accumulate_groups(
        buffers, formats, len(keys[0]), np.array(functions, np.int64)
    )
    if len(rows) == 0:
        return None
    counts, totals = results.reshape(-1, 2, len(rows)).swapaxes(0, 1)
    validity = np.packbits(counts > 0, axis=1, bitorder="little")
    arrays = []
    for index, null_count in enumerate((counts == 0).sum(axis=1).tolist()):
        if functions[index] == COUNT_FUNCTION:
            result_type, result_buffers = pa.int64(), [None, pa.py_buffer(counts[index])]
        else:
            bitmap = pa.py_buffer(validity[index]) if null_count else None
            result_type, result_buffers = (
                _RESULT_TYPES[kinds[index]],
                [bitmap, pa.py_buffer(totals[index])],
            )
        arrays.append(pa.Array.from_buffers(result_type, len(rows), result_buffers))
    return rows, arrays
