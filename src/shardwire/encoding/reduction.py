"""Counts, sums and extremes of whole blocks, computed without building Arrow arrays."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from shardwire.encoding.arrow import get_format
from shardwire.encoding.bits import (
    allocate_padded,
    allocate_words,
    compare_spans,
    copy_elements,
    copy_span,
    fill_elements,
    reserve_words,
    signed,
    unsigned,
    view_bytes,
    view_unaligned,
)
from shardwire.encoding.floats import convert_bits, unscale_floats
from shardwire.encoding.jit import (
    Bytes,
    Words,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    FLAGS,
    FLOAT,
    HAS_RANGE,
    KIND,
    MAXIMUM,
    MINIMUM,
    NULL_COUNT,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    ROW_COUNT,
    SCALED_FLOAT,
    STRING,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    UNSIGNED,
    VALUE_BITS,
    VALUES,
    get_stream,
)
from shardwire.encoding.numbers import read_exceptions
from shardwire.encoding.packing import TILE_SIZE
from shardwire.encoding.streams import COUNT, get_data, read_stream, read_tiles
from shardwire.encoding.tables import BlockTable, get_block

# A physical value: decimals and times are integers in their type's unit. None stands for NULL.
Value = int | float | bytes | None

COUNT_FUNCTION, SUM_FUNCTION, MIN_FUNCTION, MAX_FUNCTION = range(4)
FUNCTION_CODES = {
    "count": COUNT_FUNCTION,
    "sum": SUM_FUNCTION,
    "min": MIN_FUNCTION,
    "max": MAX_FUNCTION,
}
# A result is a tag and two words. An integer is (first << 32) + second, a float has its bits in
# first, and a string is the span [first, second) of the returned text.
_INTEGER, _FLOAT, _STRING, _NULL, _UNSUPPORTED = range(5)
_LOW_MASK = 2**32 - 1
# LLVM keeps the order of float additions, so only separate partial sums vectorize.
_PARTIAL_SUM_COUNT = 256
_STRING_BATCH_SIZE = 2 * TILE_SIZE


class Reduction(NamedTuple):
    """An aggregate of one column. function is "count", "sum", "min" or "max"."""

    function: str
    column_index: int
    type: pa.DataType


@expanded_subroutine
def _sum_integers(stream: Words, high_mask: int) -> tuple[int, int]:
    """Return the sums of the values' upper and lower halves, which cannot overflow."""
    tile, high_sum, low_sum = allocate_words(TILE_SIZE), 0, 0
    for start in range(0, stream[COUNT], TILE_SIZE):
        values = read_tiles(stream, start, tile)
        for index in range(len(values)):
            high_sum += (values[index] >> 32) & high_mask
            low_sum += values[index] & _LOW_MASK
    return high_sum, low_sum


@expanded_subroutine
def _sum_floats(block: Words) -> float:
    stream, value_bits = get_stream(block, VALUES), block[VALUE_BITS]
    tile, sums = allocate_words(TILE_SIZE), allocate_words(_PARTIAL_SUM_COUNT).view(np.float64)
    fill_elements(sums, 0)
    exceptions = read_exceptions(block)
    for start in range(0, stream[COUNT], TILE_SIZE):
        values = read_tiles(stream, start, tile)
        if block[KIND] == SCALED_FLOAT:
            unscale_floats(block, values, exceptions)
        for first in range(0, len(values), _PARTIAL_SUM_COUNT):
            for slot in range(min(len(values) - first, _PARTIAL_SUM_COUNT)):
                sums[slot] += convert_bits(values[unsigned(first + slot)], value_bits)
    total = 0.0
    for slot in range(_PARTIAL_SUM_COUNT):
        total += sums[slot]
    return total


@subroutine
def _list_candidates(codes: Words, is_excluded: Bytes, buffer: Words) -> Words:
    """Return the indices of the codes that are not excluded, as a view of buffer."""
    count = 0
    for index in range(len(codes)):
        buffer[unsigned(count)] = index
        count += is_excluded[unsigned(codes[index])] == 0
    return buffer[:count]


@subroutine
def _prefetch_strings(text: Words, offsets: Words, indices: Words) -> int:
    """Like prefetch_words, for the first word of the strings at indices."""
    combined = 0
    for position in range(len(indices)):
        combined |= text[unsigned(offsets[unsigned(indices[position])])]
    return combined


@subroutine
def _find_extreme_string(block: Words, sign: int) -> Bytes:
    """Return the largest string if sign is 1, or the smallest if it is -1."""
    code_stream, offset_stream = get_stream(block, VALUES), get_stream(block, SUFFIX_OFFSETS)
    prefix_stream, suffix_stream = get_stream(block, PREFIX_TEXT), get_stream(block, SUFFIX_TEXT)
    prefixes, suffixes = (
        view_unaligned(get_data(prefix_stream)),
        view_unaligned(get_data(suffix_stream)),
    )
    prefix_offsets, has_suffixes = (
        read_stream(get_stream(block, PREFIX_OFFSETS)),
        suffix_stream[COUNT] > 0,
    )
    output = allocate_padded(prefix_stream[COUNT] + suffix_stream[COUNT])
    best = view_unaligned(output)
    # Marks the prefixes with which no further string can be better than the best.
    is_excluded = allocate_padded(len(prefix_offsets))
    fill_elements(is_excluded, 0)
    buffer, offsets = (
        allocate_words(_STRING_BATCH_SIZE),
        allocate_words(_STRING_BATCH_SIZE + TILE_SIZE),
    )
    index_buffer = allocate_words(_STRING_BATCH_SIZE + 1)
    best_length = suffix_start = suffix_length = 0
    for first in range(0, code_stream[COUNT], _STRING_BATCH_SIZE):
        codes = read_tiles(code_stream, first, buffer)
        candidates = _list_candidates(codes, is_excluded, index_buffer)
        if has_suffixes:
            read_tiles(offset_stream, first, offsets)
            index_buffer[-1] = _prefetch_strings(suffixes, offsets, candidates)
        for position in range(len(candidates)):
            index = candidates[position]
            code = codes[unsigned(index)]
            if is_excluded[unsigned(code)]:
                continue
            start = prefix_offsets[unsigned(code)]
            length = prefix_offsets[unsigned(code + 1)] - start
            order = sign * compare_spans(prefixes, start, best, 0, min(length, best_length))
            is_excluded[unsigned(code)] = order < 0 or not has_suffixes
            if has_suffixes:
                suffix_start = offsets[unsigned(index)]
                suffix_length = offsets[unsigned(index + 1)] - suffix_start
            if order == 0 and length < best_length:
                overlap = min(suffix_length, best_length - length)
                order = sign * compare_spans(suffixes, suffix_start, best, length, overlap)
            if order == 0:
                order = sign * (length + suffix_length - best_length)
            if order > 0 or first + index == 0:
                copy_span(prefixes, start, best, 0, length)
                copy_span(suffixes, suffix_start, best, length, suffix_length)
                best_length = length + suffix_length
    return output[:best_length]


@expanded_subroutine
def _reduce_block(block: Words, function: int) -> tuple[int, int, int]:
    """Return a result. The caller computes that of a string."""
    kind, value_count = block[KIND], block[ROW_COUNT] - block[NULL_COUNT]
    has_range = block[FLAGS] & HAS_RANGE != 0
    bound = block[MINIMUM if function == MIN_FUNCTION else MAXIMUM]
    tag, first, second = _UNSUPPORTED, 0, 0
    if function == COUNT_FUNCTION:
        tag, second = _INTEGER, value_count
    elif value_count == 0:
        tag = _NULL
    elif kind == STRING:
        tag = _STRING
    elif (kind == FLOAT) | (kind == SCALED_FLOAT):
        number = (
            _sum_floats(block)
            if function == SUM_FUNCTION
            else convert_bits(bound, block[VALUE_BITS])
        )
        if function == SUM_FUNCTION or has_range:
            tag, first = _FLOAT, signed(np.float64(number).view(np.int64))
    elif has_range:
        high_mask = _LOW_MASK if kind == UNSIGNED else -1
        if function == SUM_FUNCTION:
            tag = _INTEGER
            first, second = _sum_integers(get_stream(block, VALUES), high_mask)
        # The bounds of unsigned values on both sides of 2**63 are not exact.
        elif kind != UNSIGNED or block[MINIMUM] ^ block[MAXIMUM] >= 0:
            tag, first, second = _INTEGER, (bound >> 32) & high_mask, bound & _LOW_MASK
    return tag, first, second


@kernel
def _reduce_blocks(table: BlockTable, requests: Words) -> tuple[Words, Bytes]:
    """Return results by extent, and text. A request is a column, function, kind and value bits."""
    request_count = len(requests) // 4
    results, text = allocate_words(len(table.entries) * request_count * 3), allocate_words(0)
    size = 0
    for index in range(len(results) // 3):
        request = requests[index % request_count * 4 :]
        block, function = get_block(table, index // request_count, request[0]), request[1]
        kind = FLOAT if block[KIND] == SCALED_FLOAT else block[KIND]
        tag, first, second = _UNSUPPORTED, 0, 0
        if kind == request[2] and block[VALUE_BITS] == request[3]:
            tag, first, second = _reduce_block(block, function)
        if tag == _STRING:
            string = _find_extreme_string(block, 1 if function == MAX_FUNCTION else -1)
            text = reserve_words(text, size, (len(string) + 7) >> 3)
            copy_elements(string, view_bytes(text[size:]))
            first, second = 8 * size, 8 * size + len(string)
            size = (second + 7) >> 3
        results[3 * index], results[3 * index + 1], results[3 * index + 2] = tag, first, second
    return results, view_bytes(text[:size])


class BlockReducer:
    """Computes a fixed list of reductions with one kernel call. Extremes skip NaN."""

    def __init__(self, reductions: Sequence[Reduction]) -> None:
        positions: dict[int, int] = {}
        requests = []
        for function, column_index, data_type in reductions:
            position = positions.setdefault(column_index, len(positions))
            requests += [position, FUNCTION_CODES[function], *get_format(data_type)]
        self._requests = np.array(requests, np.int64)
        self.column_indices = list(positions)

    def reduce_blocks(
        self, table: BlockTable, compute_fallback: Callable[[int, int], Value]
    ) -> list[Value]:
        """Return each extent's results in turn, given the verified columns column_indices.

        compute_fallback gets the extent and the index of each reduction that needs decoded values:
        those of decimals beyond 64 bits, and extremes of numbers without exact statistics.
        """
        words, text = _reduce_blocks(table, self._requests)
        floats = words.view(np.float64)[1::3].tolist()
        values: list[Value] = []
        for index, (tag, first, second) in enumerate(words.reshape(-1, 3).tolist()):
            if tag == _INTEGER:
                values.append((first << 32) + second)
            elif tag == _FLOAT:
                values.append(floats[index])
            elif tag == _STRING:
                values.append(text[first:second].tobytes())
            else:
                position = divmod(index, len(self._requests) // 4)
                values.append(None if tag == _NULL else compute_fallback(*position))
        return values
