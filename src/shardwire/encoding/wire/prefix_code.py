"""A length-limited canonical prefix code, close to Huffman's.

Each round gives four consecutive symbols to each of four lanes. A lane has its own bit stream, so
the CPU overlaps the table lookups of different lanes.
"""

import numpy as np

from shardwire.encoding.bits import (
    allocate_words,
    fill_elements,
    get_bit_length,
    signed,
    unsigned,
    view_unaligned,
)
from shardwire.encoding.jit import Bytes, Words, expanded_subroutine, subroutine
from shardwire.encoding.packing import append_bits, load_bits
from shardwire.encoding.wire.symbols import MAX_SYMBOL_BITS, ROUND_SIZE, Symbols
from shardwire.encoding.wire.varint import FAILED, read_bounded, write_varint

_MAX_LENGTH = MAX_SYMBOL_BITS + 1
_CODE_SPACE = 1 << _MAX_LENGTH
_LANE_COUNT = 4
_GROUP_SIZE = ROUND_SIZE // _LANE_COUNT
# Each lane starts with the bit position of its end.
_LANE_HEADER_BITS = 32
_THRESHOLD_COUNT = 8
_REVERSED_BYTES = np.array([int(f"{byte:08b}"[::-1], 2) for byte in range(256)], np.uint8)


@expanded_subroutine
def choose_lengths(counts: Words, total: int) -> Words:
    """Return code lengths that satisfy Kraft's inequality, for at least two symbols.

    The ideal lengths are rounded up, and the spare code space then shortens those that lost most.
    """
    lengths, shares = allocate_words(len(counts)), allocate_words(len(counts))
    shared_space, spare_space = _CODE_SPACE, -1
    # Symbols too rare for the longest code take space from the others.
    while spare_space < 0:
        spare_space, scale = _CODE_SPACE, _THRESHOLD_COUNT * shared_space / total
        for owner in range(len(counts)):
            shares[owner] = int(counts[owner] * scale)
            space_bits = get_bit_length(shares[owner] // (2 * _THRESHOLD_COUNT))
            lengths[owner] = _MAX_LENGTH - space_bits
            spare_space -= 1 << space_bits
        shared_space -= shared_space // 8
    for threshold in range(2 * _THRESHOLD_COUNT - 1, -1, -1):
        for owner in range(len(counts) if spare_space else 0):
            space = _CODE_SPACE >> lengths[owner]
            is_shortened = (shares[owner] >= threshold * space) & (space <= spare_space)
            lengths[owner] -= is_shortened
            spare_space -= space * is_shortened
    return lengths


@subroutine
def _assign_codes(lengths: Words) -> Words:
    """Return the canonical codes, with their first bit lowest."""
    cursors, codes = allocate_words(_MAX_LENGTH + 2), allocate_words(len(lengths))
    fill_elements(cursors, 0)
    for owner in range(len(lengths)):
        cursors[lengths[owner] + 1] += 0x10000 >> lengths[owner]
    for length in range(_MAX_LENGTH):
        cursors[length + 1] += cursors[length]
    for owner in range(len(lengths)):
        code = cursors[lengths[owner]]
        cursors[lengths[owner]] += 0x10000 >> lengths[owner]
        codes[owner] = signed(_REVERSED_BYTES[code & 0xFF]) << 8 | signed(
            _REVERSED_BYTES[code >> 8]
        )
    return codes


@subroutine
def write_prefix_code(
    output: Bytes, position: int, symbols: Symbols, used: Words, lengths: Words
) -> int:
    """Write the lengths of the used symbols, and the coded symbols."""
    codes = _assign_codes(lengths)
    symbol_codes, symbol_lengths = allocate_words(used[-1] + 1), allocate_words(used[-1] + 1)
    for owner in range(len(used)):
        symbol_codes[used[owner]], symbol_lengths[used[owner]] = codes[owner], lengths[owner]
        gap = used[owner] - (used[owner - 1] + 1 if owner else 0)
        position = write_varint(output, position, gap * _MAX_LENGTH + lengths[owner] - 1)
    target = view_unaligned(output[position:])
    bit_count = 0
    for lane in range(_LANE_COUNT):
        header_position = (bit_count + 7) >> 3
        bit_count, pending = 8 * header_position + _LANE_HEADER_BITS, 0
        for start in range(0, len(symbols), ROUND_SIZE):
            field = width = 0
            for slot in range(_GROUP_SIZE):
                symbol = unsigned(symbols[unsigned(start + (lane + 1) * _GROUP_SIZE - 1 - slot)])
                field = field << (symbol_lengths[symbol] & 63) | symbol_codes[symbol]
                width += symbol_lengths[symbol]
            bit_count, pending = append_bits(target, bit_count, pending, field, width)
        target[header_position] = target[header_position] & -(1 << _LANE_HEADER_BITS) | bit_count
    return position + ((bit_count + 7) >> 3)


@subroutine
def read_prefix_code(
    payload: Bytes, position: int, symbols: Symbols, used_count: int, alphabet_size: int
) -> int:
    """Invert write_prefix_code."""
    used, lengths = allocate_words(used_count), allocate_words(used_count)
    symbol, space, table_bits = -1, 0, 0
    for owner in range(used_count):
        entry, position = read_bounded(payload, position, 0, alphabet_size * _MAX_LENGTH)
        symbol = used[owner] = symbol + 1 + entry // _MAX_LENGTH
        length = lengths[owner] = entry % _MAX_LENGTH + 1
        space, table_bits = space + (_CODE_SPACE >> length), max(table_bits, length)
    if position == FAILED or symbol >= alphabet_size or space > _CODE_SPACE:
        return FAILED
    codes, table_size = _assign_codes(lengths), 1 << table_bits
    # An entry has the symbol above a byte with its length.
    table = np.empty(table_size, np.int32)
    fill_elements(table, 0)
    for owner in range(used_count):
        code, symbol, length = codes[owner], used[owner], lengths[owner]
        for following_bits in range(table_size >> length):
            index = unsigned(following_bits << length | code)
            table[index] = symbol << 8 | length

    source = view_unaligned(payload[position:])
    cursors, ends = allocate_words(_LANE_COUNT), allocate_words(_LANE_COUNT)
    end = 0
    for lane in range(_LANE_COUNT):
        header_position = (end + 7) >> 3
        cursors[lane] = 8 * header_position + _LANE_HEADER_BITS
        end = ends[lane] = source[header_position] & ((1 << _LANE_HEADER_BITS) - 1)
        if not cursors[lane] <= end <= 8 * (len(payload) - position):
            return FAILED
    for start in range(0, len(symbols), ROUND_SIZE):
        for lane in range(_LANE_COUNT):
            cursor = cursors[lane]
            if cursor > end:
                return FAILED
            word, total = load_bits(source, cursor), 0
            for slot in range(_GROUP_SIZE):
                entry = signed(table[unsigned(word & (table_size - 1))])
                symbols[unsigned(start + lane * _GROUP_SIZE + slot)] = entry >> 8
                word >>= entry & 63
                total += entry
            cursors[lane] = cursor + (total & 0xFF)
    for lane in range(_LANE_COUNT):
        if cursors[lane] != ends[lane]:
            return FAILED
    return position + ((end + 7) >> 3)
