"""The kernel that sizes a selection for the count phase without gathering it."""

import math

import numpy as np

from shardwire.encoding.bits import (
    allocate_words,
    borrow_words,
    copy_elements,
    get_bit_length,
    take_sample,
    unsigned,
)
from shardwire.encoding.jit import (
    BufferList,
    Indices,
    Words,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    FLAGS,
    HEADER_WORDS,
    KEEPS_DICTIONARY,
    KIND,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    ROW_COUNT,
    STRING,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    TEXT_BYTES,
    VALUES,
    count_fixed_bytes,
    count_streams,
    get_stream,
)
from shardwire.encoding.nulls import locate_values
from shardwire.encoding.streams import (
    COUNT,
    STEP,
    WIDTH,
    count_stream_words,
    read_stream,
    take_spans,
    take_values,
)

_SAMPLE_SIZE = 256
_MAX_EXACT_ROW_COUNT = 2048
# The value range of a chunk grows when it joins the sorted values of several extents.
_EXTRA_TREND_BITS = 3


@subroutine
def _measure_strings(block: Words, rows: Indices) -> tuple[int, int, float]:
    """Return the rows' prefix bytes, suffix bytes and sum of squared lengths."""
    codes, indices = allocate_words(len(rows)), np.empty(len(rows), np.int32)
    indices = indices[: locate_values(block, rows, codes, indices)]
    starts, stops = allocate_words(len(indices)), allocate_words(len(indices))
    take_values(get_stream(block, VALUES), indices, codes)
    take_spans(get_stream(block, SUFFIX_OFFSETS), indices, starts, stops)
    offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
    prefix_bytes, suffix_bytes, square_sum = 0, 0, 0.0
    for index in range(len(indices)):
        prefix_length = offsets[unsigned(codes[index] + 1)] - offsets[unsigned(codes[index])]
        suffix_length = stops[index] - starts[index]
        prefix_bytes += prefix_length
        suffix_bytes += suffix_length
        square_sum += float(prefix_length + suffix_length) * (prefix_length + suffix_length)
    return prefix_bytes, suffix_bytes, square_sum


@expanded_subroutine
def _estimate_strings(block: Words, rows: Indices) -> tuple[int, int]:
    """Return the rows' prefix and suffix bytes: prorated if a sample agrees, otherwise exact."""
    if len(rows) > _MAX_EXACT_ROW_COUNT:
        sample = np.empty(_SAMPLE_SIZE, np.int32)
        copy_elements(take_sample(rows, _SAMPLE_SIZE), sample)
        prefix_bytes, suffix_bytes, square_sum = _measure_strings(block, sample)
        mean = (prefix_bytes + suffix_bytes) / _SAMPLE_SIZE
        standard_error = math.sqrt(abs(square_sum / _SAMPLE_SIZE - mean * mean) / _SAMPLE_SIZE)
        if abs(mean - block[TEXT_BYTES] / block[ROW_COUNT]) <= min(3 * standard_error, mean / 4):
            share = len(rows) / block[ROW_COUNT]
            suffix_bytes = int(get_stream(block, SUFFIX_TEXT)[COUNT] * share + 0.5)
            return int(block[TEXT_BYTES] * share + 0.5) - suffix_bytes, suffix_bytes
    prefix_bytes, suffix_bytes, _ = _measure_strings(block, rows)
    return prefix_bytes, suffix_bytes


@kernel
def measure_columns(blocks: BufferList, rows: Indices) -> tuple[int, int]:
    """Return the logical and stored bytes of the rows, summed over blocks."""
    logical_bytes = stored_bytes = 0
    for column in range(len(blocks)):
        block = borrow_words(blocks, column)
        logical_bytes += count_fixed_bytes(block, len(rows))
        stored_bytes += 8 * HEADER_WORDS
        prefix_bytes = suffix_bytes = 0
        if block[KIND] == STRING:
            prefix_bytes, suffix_bytes = _estimate_strings(block, rows)
            logical_bytes += prefix_bytes + suffix_bytes
        for stream_index in range(count_streams(block)):
            stream = get_stream(block, stream_index)
            count, width = stream[COUNT], stream[WIDTH]
            if stream[STEP]:
                trend_width = get_bit_length(abs(stream[STEP]) * count) + _EXTRA_TREND_BITS
                width = min(max(width, trend_width), 64)
            if block[KIND] != STRING or stream_index <= VALUES or stream_index == SUFFIX_OFFSETS:
                count = count * len(rows) // max(block[ROW_COUNT], 1) + 1
            elif stream_index == SUFFIX_TEXT:
                count = suffix_bytes
            elif not block[FLAGS] & KEEPS_DICTIONARY:
                count = min(count, prefix_bytes if stream_index == PREFIX_TEXT else len(rows) + 1)
            stored_bytes += 8 * count_stream_words(count, width)
    return logical_bytes, stored_bytes
