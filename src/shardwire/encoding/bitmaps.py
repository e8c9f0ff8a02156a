"""Operations on bitmaps of 64-bit words."""

import numpy as np

from shardwire.encoding.bits import (
    allocate_words,
    count_set_bits,
    fill_elements,
    make_mask,
    shift_right,
    signed,
    unsigned,
    view_bytes,
    view_unaligned,
)
from shardwire.encoding.jit import Indices, Words, inline_subroutine, kernel, subroutine

# For each byte, the positions of its set bits as eight 16-bit fields.
_BIT_POSITIONS = (
    np.argsort(~np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], 1)[:, ::-1], kind="stable")
    .astype(np.uint16)
    .view(np.int64)
)
_EVERY_FIELD = 0x0001000100010001
_BATCH_WORDS = 64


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
def write_set_bits(bitmap: Words, indices: Indices, scratch: Words) -> int:
    """Write the positions of the set bits to indices, and return their count."""
    fields, total = scratch.view(np.uint16), 0
    for first in range(0, len(bitmap), _BATCH_WORDS):
        words, target = bitmap[first : first + _BATCH_WORDS], view_unaligned(view_bytes(scratch))
        size = 0
        for index in range(len(words)):
            word = words[index]
            if word:
                for shift in range(0, 64, 8):
                    byte, start = word >> shift & 0xFF, (64 * index + shift) * _EVERY_FIELD
                    target[unsigned(2 * size)] = _BIT_POSITIONS[byte, 0] + start
                    target[unsigned(2 * size + 8)] = _BIT_POSITIONS[byte, 1] + start
                    size += count_set_bits(byte)
        for index in range(size):
            indices[unsigned(total + index)] = 64 * first + signed(fields[index])
        total += size
    return total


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


@inline_subroutine
def _plan_moves(mask: int) -> tuple[int, ...]:
    """Return the bits that compaction moves in each of six rounds.

    A bit moves by 2**round if that digit is set in the number of zeros below it. This replaces
    the PEXT and PDEP instructions, which Numba lacks, with arithmetic that vectorizes.
    """
    first, mask, gaps = _find_moved_bits(mask, ~mask << 1, 1)
    second, mask, gaps = _find_moved_bits(mask, gaps, 2)
    third, mask, gaps = _find_moved_bits(mask, gaps, 4)
    fourth, mask, gaps = _find_moved_bits(mask, gaps, 8)
    fifth, mask, gaps = _find_moved_bits(mask, gaps, 16)
    return first, second, third, fourth, fifth, _find_moved_bits(mask, gaps, 32)[0]


@inline_subroutine
def _move_right(word: int, moved: int, distance: int) -> int:
    return word & ~moved | shift_right(word & moved, distance)


@inline_subroutine
def _move_left(word: int, moved: int, distance: int) -> int:
    return word & ~moved | word << distance & moved


@subroutine
def compact_bits(source: Words, mask: Words, target: Words, position: int, scratch: Words) -> int:
    """Write the bits of source that mask selects at bit position of target, and return the end.

    Clears the rest of the word that contains the end.
    """
    pending = target[position >> 6] & make_mask(position & 63)
    for first in range(0, len(mask), len(scratch)):
        words, masks = source[first:], mask[first : first + len(scratch)]
        for index in range(len(masks)):
            moves = _plan_moves(masks[index])
            word = _move_right(_move_right(words[index] & masks[index], moves[0], 1), moves[1], 2)
            word = _move_right(_move_right(word, moves[2], 4), moves[3], 8)
            scratch[index] = _move_right(_move_right(word, moves[4], 16), moves[5], 32)
        for index in range(len(masks)):
            shift, count = position & 63, count_set_bits(masks[index])
            carry = shift_right(shift_right(scratch[index], 1), 63 - shift)
            pending |= scratch[index] << shift
            target[unsigned(position >> 6)] = pending
            pending = pending & (((shift + count) >> 6) - 1) | carry
            position += count
    target[position >> 6] = pending
    return position


@subroutine
def compact_bitmap(rows: Words, mask: Words) -> Words:
    """Return the bits of rows that mask selects, followed by zeros."""
    bitmap = allocate_words(len(rows) + 2)
    fill_elements(bitmap, 0)
    compact_bits(rows, mask[: len(rows)], bitmap, 0, allocate_words(_BATCH_WORDS))
    return bitmap


@subroutine
def expand_bits(source: Words, mask: Words, target: Words) -> None:
    """Invert compact_bits. Reads up to two words past the bits of source."""
    position = 0
    for index in range(len(target)):
        low, high = source[unsigned(position >> 6)], source[unsigned((position >> 6) + 1)]
        target[index] = shift_right(low, position & 63) | (high << 1 << (63 - (position & 63)))
        position += count_set_bits(mask[index])
    for index in range(len(target)):
        moves = _plan_moves(mask[index])
        word = _move_left(_move_left(target[index], moves[5], 32), moves[4], 16)
        word = _move_left(_move_left(word, moves[3], 8), moves[2], 4)
        target[index] = _move_left(_move_left(word, moves[1], 2), moves[0], 1) & mask[index]
