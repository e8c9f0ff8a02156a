"""Bitmap operations, and the conversion between a bitmap of rows and one of non-null values.

Every test narrows a bitmap of candidates in place. Bits past the last row or value are zero.
"""

from shardwire.encoding.bits import (
    allocate_words,
    count_set_bits,
    fill_elements,
    shift_right,
    unsigned,
)
from shardwire.encoding.jit import Indices, Words, inline_subroutine, kernel, subroutine
from shardwire.encoding.layout import VALUES, get_stream
from shardwire.encoding.packing import TILE_SIZE
from shardwire.encoding.streams import COUNT, read_tiles

TILE_WORDS = TILE_SIZE // 64


@subroutine
def count_bitmap_words(bit_count: int) -> int:
    return (bit_count + 63) >> 6


@subroutine
def count_bitmap_bits(bitmap: Words) -> int:
    count = 0
    for index in range(len(bitmap)):
        count += count_set_bits(bitmap[index])
    return count


@kernel
def build_bitmap(indices: Indices, row_count: int) -> Words:
    bitmap = allocate_words(count_bitmap_words(row_count))
    fill_elements(bitmap, 0)
    for row in indices:
        bitmap[unsigned(row >> 6)] |= 1 << (row & 63)
    return bitmap


@subroutine
def get_tile_bitmap(bitmap: Words, start: int) -> Words:
    return bitmap[start >> 6 : (start >> 6) + TILE_WORDS]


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


@inline_subroutine
def _find_moved_bits(mask: int, gaps: int, distance: int) -> tuple[int, int, int]:
    """Return the bits that one round moves right by distance, and the next mask and gaps."""
    parity = gaps ^ (gaps << 1)
    parity ^= parity << 2
    parity ^= parity << 4
    parity ^= parity << 8
    parity ^= parity << 16
    parity ^= parity << 32
    moved = parity & mask
    return moved, (mask ^ moved) | shift_right(moved, distance), gaps & ~parity


@subroutine
def plan_moves(validity: Words) -> Words:
    """Return, for each of six rounds and each word, the bits that compaction moves.

    A bit moves by 2**round if that digit is set in the number of nulls below it. This replaces
    the PEXT and PDEP instructions, which Numba lacks, with loops that vectorize.
    """
    count = len(validity)
    moves = allocate_words(8 * count)
    masks, gaps = moves[6 * count : 7 * count], moves[7 * count :]
    for index in range(count):
        masks[index], gaps[index] = validity[index], ~validity[index] << 1
    for level in range(6):
        moved = moves[level * count :]
        for index in range(count):
            moved[index], masks[index], gaps[index] = _find_moved_bits(
                masks[index], gaps[index], 1 << level
            )
    return moves


@subroutine
def compact_bitmap(rows: Words, validity: Words, moves: Words) -> Words:
    """Return the bits of the valid rows, followed by a zero word. Overwrites rows."""
    count = len(rows)
    for index in range(count):
        rows[index] &= validity[index]
    for level in range(6):
        moved = moves[level * count :]
        for index in range(count):
            bits = rows[index] & moved[index]
            rows[index] = (rows[index] ^ bits) | shift_right(bits, 1 << level)
    values = allocate_words(count + 2)
    fill_elements(values, 0)
    position = 0
    for index in range(count):
        shift = position & 63
        values[unsigned(position >> 6)] |= rows[index] << shift
        values[unsigned((position >> 6) + 1)] = shift_right(shift_right(rows[index], 1), 63 - shift)
        position += count_set_bits(validity[index])
    return values


@subroutine
def expand_bitmap(values: Words, validity: Words, moves: Words, rows: Words) -> None:
    """Invert compact_bitmap."""
    count, position = len(rows), 0
    for index in range(count):
        low, high = values[unsigned(position >> 6)], values[unsigned((position >> 6) + 1)]
        rows[index] = shift_right(low, position & 63) | (high << 1 << (63 - (position & 63)))
        position += count_set_bits(validity[index])
    for level in range(5, -1, -1):
        moved = moves[level * count :]
        for index in range(count):
            rows[index] ^= (rows[index] ^ (rows[index] << (1 << level))) & moved[index]
    for index in range(count):
        rows[index] &= validity[index]
