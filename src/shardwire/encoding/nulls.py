"""Conversion between rows and values. Null rows have no value, so the two are indexed apart."""

from shardwire.encoding.bits import (
    allocate_words,
    copy_elements,
    fill_elements,
    reserve_words,
    unsigned,
    view_bytes,
)
from shardwire.encoding.jit import Words, subroutine
from shardwire.encoding.layout import HEADER_WORDS, NULL_COUNT, ROW_COUNT, VALIDITY, get_stream
from shardwire.encoding.packing import pack_values
from shardwire.encoding.streams import STREAM_HEADER_WORDS, clear_padding, create_stream


@subroutine
def drop_nulls(rows: Words, validity: Words) -> Words:
    """Return the entries of rows whose validity is 1. An empty validity means no nulls."""
    if len(validity) == 0:
        return rows
    values = allocate_words(len(rows))
    count = 0
    for row in range(len(rows)):
        values[unsigned(count)] = rows[row]
        count += validity[row]
    return values[:count]


@subroutine
def insert_nulls(rows: Words, value_count: int, bitmap: Words) -> None:
    """Move the first value_count entries of rows to the set bits of bitmap, in place.

    A null row repeats the preceding value, or is zero, which suits string end offsets too.
    """
    row = len(rows)
    while value_count > 0:
        row -= 1
        rows[unsigned(row)] = rows[unsigned(value_count - 1)]
        value_count -= (bitmap[unsigned(row >> 6)] >> (row & 63)) & 1
    fill_elements(rows[:row], 0)


@subroutine
def get_validity(block: Words) -> Words:
    """Return the validity bitmap. Only a block with both nulls and values has one."""
    return get_stream(block, VALIDITY)[STREAM_HEADER_WORDS:]


@subroutine
def pack_validity(validity: Words) -> Words:
    bitmap = allocate_words((len(validity) >> 6) + 2)
    pack_values(validity, 1, 0, 0, view_bytes(bitmap))
    return bitmap


@subroutine
def start_block(output: Words, size: int, header: Words, bitmap: Words) -> tuple[Words, int]:
    """Write a block's header and validity after size words of output, like append_stream."""
    row_count, null_count = header[ROW_COUNT], header[NULL_COUNT]
    output = reserve_words(output, size, HEADER_WORDS)
    copy_elements(header, output[size:])
    width = int(0 < null_count < row_count)
    output, stream = create_stream(
        output, size + HEADER_WORDS, row_count if null_count else 0, width
    )
    copy_elements(bitmap[: (row_count * width + 63) >> 6], stream[STREAM_HEADER_WORDS:])
    clear_padding(stream)
    return output, size + HEADER_WORDS + len(stream)
