"""Tests of values against a bitmap.

Every test narrows a bitmap of candidates in place. Bits past the last row or value are zero.
"""

from shardwire.encoding.bitmaps import count_bitmap_bits
from shardwire.encoding.bits import (
    add_wrapping,
    shift_right,
    signed,
    unsigned,
)
from shardwire.encoding.jit import Words, subroutine
from shardwire.encoding.layout import VALUES, get_stream
from shardwire.encoding.packing import LANE_COUNT, TILE_SIZE, TILE_WORDS, repeat_half
from shardwire.encoding.streams import COUNT, read_tiles


@subroutine
def get_tile_bitmap(bitmap: Words, start: int) -> Words:
    return bitmap[start >> 6 : (start >> 6) + TILE_WORDS]


@subroutine
def keep_bounded_values(tile: Words, bounds: Words, bitmap: Words) -> None:
    """Keep the values that are between any inclusive pair of bounds, in wrapping arithmetic."""
    for index in range(len(bitmap)):
        word = position = 0
        while position < len(bounds):
            low = unsigned(bounds[unsigned(position)])
            span = unsigned(bounds[unsigned(position + 1)]) - low
            for bit in range(64):
                word |= signed(unsigned(tile[unsigned(64 * index + bit)]) - low <= span) << bit
            position += 2
        bitmap[index] &= word


@subroutine
def keep_bounded_pairs(pairs: Words, low: int, high: int, bitmap: Words) -> None:
    """Like keep_bounded_values for a tile from unpack_pairs, and 0 <= low <= high < 2**31."""
    # Adding these sets the top bit of each half that is at least low, and that is above high.
    to_low, to_high = repeat_half(2**31 - low), repeat_half(2**31 - 1 - high)
    for index in range(len(bitmap)):
        word = lane = 0
        while lane < LANE_COUNT:
            pair = pairs[unsigned(LANE_COUNT * index + lane)]
            tops = add_wrapping(pair, to_low) & ~add_wrapping(pair, to_high)
            word |= (shift_right(tops, 31) & repeat_half(1)) << lane
            lane += 1
        bitmap[index] &= word


@subroutine
def keep_table_members(block: Words, base: int, table: Words, bitmap: Words, tile: Words) -> None:
    """Keep the values whose bit, at value - base, is set in table. Its last bit must be clear."""
    stream, last_position = get_stream(block, VALUES), unsigned(64 * len(table) - 1)
    for start in range(0, stream[COUNT], TILE_SIZE):
        words = get_tile_bitmap(bitmap, start)
        if not count_bitmap_bits(words):
            continue
        read_tiles(stream, start, tile)
        for index in range(len(words)):
            word = 0
            for bit in range(64):
                value = tile[unsigned(64 * index + bit)]
                position = min(unsigned(value) - unsigned(base), last_position)
                word |= (
                    shift_right(table[position >> unsigned(6)], position & unsigned(63)) & 1
                ) << bit
            words[index] &= word
