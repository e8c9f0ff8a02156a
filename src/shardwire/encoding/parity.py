"""Parity bits of a bitmap, which restore bits at known positions. This is a stored format.

Each bit of the bitmap is added to one bit in each of three tables. A table bit that only one
unknown position is added to gives that position's value, which then frees others. This restores
about 0.7 positions for each parity bit. The result is a guess, which a digest must confirm.
"""

import numpy as np

from shardwire.encoding.bits import fill_elements, shift_right, signed, unsigned
from shardwire.encoding.jit import Words, kernel, short_kernel, subroutine

TABLE_COUNT = 3
PARITY_UNIT_BYTES = 8 * TABLE_COUNT


@subroutine
def _hash_word_index(index: int) -> int:
    """SplitMix64."""
    state = unsigned(index + 1) * unsigned(-0x61C8864680B583EB)
    state = (state ^ state >> unsigned(30)) * unsigned(-0x40A7B892E31B1A47)
    state = (state ^ state >> unsigned(27)) * unsigned(-0x6B2FB644ECCEEE15)
    word_hash: int = signed(state ^ state >> unsigned(31))
    return word_hash


@subroutine
def _locate_word(word_hash: int, table: int, table_size: int) -> tuple[int, int]:
    """Return the parity word that a word is added to, and its rotation."""
    field = shift_right(word_hash, 21 * table)
    return table * table_size + ((field >> 6 & 0x7FFF) * table_size >> 15), field & 63


@short_kernel
def add_parity(bitmap: Words, parity: Words) -> None:
    """The length of parity is a positive multiple of TABLE_COUNT."""
    table_size = len(parity) // TABLE_COUNT
    for index in range(len(bitmap)):
        word, word_hash = bitmap[index], _hash_word_index(index)
        for table in range(TABLE_COUNT):
            target, rotation = _locate_word(word_hash, table, table_size)
            parity[unsigned(target)] ^= word << rotation | shift_right(word, -rotation & 63)


@kernel
def find_flipped_bits(difference: Words, positions: Words) -> Words:
    """Return 1 for each position at which two bitmaps differ, given the XOR of their parities."""
    bits = np.empty(64 * len(difference), np.int64)
    counts = np.empty(len(bits), np.int64)
    fill_elements(counts, 0)
    for cell in range(len(bits)):
        bits[cell] = difference[cell >> 6] >> (cell & 63) & 1
    cells = np.empty(TABLE_COUNT * len(positions), np.int64)
    for index in range(len(cells)):
        position, table = positions[index // TABLE_COUNT], index % TABLE_COUNT
        word_hash = _hash_word_index(position >> 6)
        word, rotation = _locate_word(word_hash, table, len(difference) // TABLE_COUNT)
        cells[index] = 64 * word + (position + rotation & 63)
        counts[cells[index]] += 1
    flips = np.empty(len(positions), np.int64)
    fill_elements(flips, -1)
    has_progress = True
    while has_progress:
        has_progress = False
        for index in range(len(cells)):
            item = index // TABLE_COUNT
            if flips[item] < 0 and counts[cells[index]] == 1:
                flips[item], has_progress = bits[cells[index]], True
                for cell in cells[TABLE_COUNT * item : TABLE_COUNT * (item + 1)]:
                    bits[cell] ^= flips[item]
                    counts[cell] -= 1
    # A sparse selection has more unknown positions than that, but few of them differ.
    for min_vote_count in (3, 2, 3, 2):
        for item in range(len(flips)):
            own = cells[TABLE_COUNT * item : TABLE_COUNT * (item + 1)]
            if flips[item] < 0 and bits[own[0]] + bits[own[1]] + bits[own[2]] >= min_vote_count:
                flips[item] = -3 - flips[item]
                for cell in own:
                    bits[cell] ^= 1
    for item in range(len(flips)):
        flips[item] = flips[item] == 1 or flips[item] == -2
    return flips
