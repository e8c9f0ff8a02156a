"""Conversion between rows and values. Null rows have no value, so the two are indexed apart."""

from shardwire.encoding.bits import (
    allocate_words,
    copy_elements,
    count_set_bits,
    fill_elements,
    make_mask,
    unsigned,
)
from shardwire.encoding.jit import Indices, Words, subroutine
from shardwire.encoding.layout import NULL_COUNT, ROW_COUNT, VALIDITY, get_stream
from shardwire.encoding.streams import STREAM_HEADER_WORDS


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
def get_bitmap(block: Words) -> Words:
    """Return the validity bitmap. Only a block with both nulls and values has one."""
    return get_stream(block, VALIDITY)[STREAM_HEADER_WORDS:]


@subroutine
def locate_values(block: Words, rows: Indices, validity: Words, value_indices: Indices) -> int:
    """Write each row's validity and the value index of each valid row. Returns their count."""
    if block[NULL_COUNT] == 0:
        fill_elements(validity[: len(rows)], 1)
        copy_elements(rows, value_indices)
        return len(rows)
    if block[NULL_COUNT] == block[ROW_COUNT]:
        fill_elements(validity[: len(rows)], 0)
        return 0
    bitmap = get_bitmap(block)
    ranks = allocate_words(len(bitmap))
    rank = 0
    for word_index in range(len(bitmap)):
        ranks[word_index] = rank
        rank += count_set_bits(bitmap[word_index])
    count = 0
    for position in range(len(rows)):
        word_index, bit = unsigned(rows[position] >> 6), rows[position] & 63
        word = bitmap[word_index]
        value_indices[unsigned(count)] = ranks[word_index] + count_set_bits(word & make_mask(bit))
        is_valid = (word >> bit) & 1
        validity[position] = is_valid
        count += is_valid
    return count
