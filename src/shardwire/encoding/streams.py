"""Streams: the row-addressable, bit-packed integer sequences that make up a block.

Value i is BASE + STEP * i + (the i-th field of WIDTH bits). Unused bits are zero, so a stream's
header and values determine its bytes.
"""

import numpy as np

from shardwire.encoding.bits import (
    MAX_PACKED_WIDTH,
    PADDING_BYTES,
    allocate_words,
    fill_elements,
    find_range,
    get_range_width,
    make_mask,
    view_bytes,
)
from shardwire.encoding.jit import Bytes, Indices, Words, borrow_array, subroutine
from shardwire.encoding.packing import pack_values, unpack_selected, unpack_values

COUNT, WIDTH, BASE, STEP = range(4)
STREAM_HEADER_WORDS = 4


@subroutine
def count_stream_words(count: int, width: int) -> int:
    """Return the size of a stream, including the padding that unaligned accesses touch."""
    padding_words = PADDING_BYTES // 8 if width == 8 else 1
    return STREAM_HEADER_WORDS + ((count * width + 63) >> 6) + padding_words


@subroutine
def is_valid_width(width: int) -> bool:
    return 0 <= width <= MAX_PACKED_WIDTH or width == 64


@subroutine
def get_data(stream: Words) -> Bytes:
    """Return the packed fields and the padding."""
    return view_bytes(stream[STREAM_HEADER_WORDS:])


@subroutine
def count_data_bytes(stream: Words) -> int:
    return int(stream[COUNT] * stream[WIDTH] + 7) >> 3


@subroutine
def clear_padding(stream: Words) -> None:
    bit_count = stream[COUNT] * stream[WIDTH]
    last = STREAM_HEADER_WORDS + (bit_count >> 6)
    stream[last] &= make_mask(bit_count & 63)
    fill_elements(stream[last + 1 :], 0)


@subroutine
def create_stream(buffer: Words, count: int, width: int, base: int, step: int) -> Words:
    """Return a stream at the start of buffer. The caller writes its data, then clears padding."""
    buffer[COUNT], buffer[WIDTH], buffer[BASE], buffer[STEP] = count, width, base, step
    return buffer[: count_stream_words(count, width)]


@subroutine
def write_stream(buffer: Words, values: Words) -> tuple[int, int, int]:
    """Pack values at the start of buffer. Returns the word count, minimum and maximum."""
    count = len(values)
    minimum, maximum = find_range(values, 0)
    width, base, step = get_range_width(minimum, maximum), minimum, 0
    # A linear trend can only help if the end points span most of the range.
    if count > 2 and 1 < width < 63 and abs(values[-1] - values[0]) > (maximum - minimum) // 4 * 3:
        slope = (values[-1] - values[0] + (count - 1) // 2) // (count - 1)
        low, high = find_range(values, slope)
        if get_range_width(low, high) < width:
            width, base, step = get_range_width(low, high), low, slope
    if width > MAX_PACKED_WIDTH:
        width = 64
    stream = create_stream(buffer, count, width, base, step)
    pack_values(values, width, base, step, get_data(stream))
    clear_padding(stream)
    return len(stream), minimum, maximum


@subroutine
def read_stream(stream: Words) -> Words:
    values = allocate_words(stream[COUNT])
    unpack_values(get_data(stream), stream[WIDTH], stream[BASE], stream[STEP], values)
    return values


@subroutine
def read_tiles(stream: Words, start: int, buffer: Words) -> Words:
    """Return the values from index start that fit in buffer, which can stay in the cache.

    start is a multiple of TILE_SIZE. So is the length of buffer, unless it holds all other values.
    """
    width, step = stream[WIDTH], stream[STEP]
    values, base = buffer[: stream[COUNT] - start], stream[BASE] + step * start
    unpack_values(get_data(stream)[start * width >> 3 :], width, base, step, values)
    return values


@subroutine
def take_values(stream: Words, indices: Indices, values: Words) -> None:
    """Set values[i] to the stream's value at indices[i]. indices are sorted."""
    count, width, base, step = stream[COUNT], stream[WIDTH], stream[BASE], stream[STEP]
    data = get_data(borrow_array(stream))
    unpack_selected(data, count, width, base, step, borrow_array(indices), borrow_array(values))


@subroutine
def take_spans(offsets: Words, indices: Indices, starts: Words, stops: Words) -> None:
    """Like take_values, for both ends of the spans that the offsets stream delimits."""
    next_indices = np.empty(len(indices), np.int32)
    for position in range(len(indices)):
        next_indices[position] = indices[position] + 1
    take_values(offsets, indices, starts)
    take_values(offsets, next_indices, stops)
