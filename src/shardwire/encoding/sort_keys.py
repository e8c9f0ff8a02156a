"""The kernels of normalized keys, and of the row positions that keys and partitions give.

A row's normalized key is a string of bits whose order is that of the rows. Word w of row r is at
keys[w * row_count + r], and its highest bit comes first.
"""

import numpy as np

from shardwire.encoding.bits import (
    allocate_words,
    borrow_unaligned,
    get_bit_length,
    make_mask,
    measure_common_prefix,
    shift_right,
    subtract_wrapping,
    unsigned,
)
from shardwire.encoding.jit import Bytes, Indices, Words, kernel, subroutine
from shardwire.encoding.layout import VALUES, get_stream
from shardwire.encoding.streams import read_tiles
from shardwire.encoding.tables import BlockTable, get_block

_SEARCH_BATCH_SIZE = 256
# Of the count of up to seven bytes, which tells a string's end from a zero byte.
_LENGTH_BITS = 3


@kernel
def read_integers(table: BlockTable, column: int, values: Words) -> None:
    """Write the values of a column of all extents, whose blocks have one limb and no nulls."""
    for extent in range(len(table.entries)):
        stream = get_stream(get_block(table, extent, column), VALUES)
        values = values[len(read_tiles(stream, 0, values)) :]


@subroutine
def _swap_bytes(word: int) -> int:
    # LLVM compiles this idiom to one instruction.
    word = (word & 0x00FF00FF00FF00FF) << 8 | shift_right(word, 8) & 0x00FF00FF00FF00FF
    word = (word & 0x0000FFFF0000FFFF) << 16 | shift_right(word, 16) & 0x0000FFFF0000FFFF
    return word << 32 | shift_right(word, 32)


@subroutine
def _read_word(source: Words, start: int, length: int) -> int:
    """Return the first eight of length bytes as a big-endian word, padded with zeros."""
    return _swap_bytes(source[unsigned(start)] & make_mask(8 * length))


@kernel
def read_string_words(text: Bytes, offsets: Words, start: int, words: Words) -> None:
    """Write the word at byte start of each string. text is padded."""
    source = borrow_unaligned(text)
    for row in range(len(words)):
        address = min(offsets[row] + start, offsets[row + 1])
        words[row] = _read_word(source, address, offsets[row + 1] - address)


@kernel
def pack_string_bytes(
    text: Bytes,
    offsets: Words,
    depths: Words,
    rows: Indices,
    slots: Indices,
    index_bits: int,
    packed: Words,
    is_distinct: Bytes,
) -> int:
    """Like pack_key_bits, with the first bytes in which the strings of each group differ.

    Those of row r are equal before depths[r], which advances. A group of equal strings is removed,
    and only its first slot stays distinct. Returns the number of rows that remain.
    """
    source, count, start = borrow_unaligned(text), 0, 0
    byte_count = (64 - index_bits - get_bit_length(packed[-1]) - _LENGTH_BITS) >> 3
    while start < len(rows):
        group, first, stop = packed[start], rows[start], start + 1
        depth = depths[first]
        common = max_length = offsets[first + 1] - offsets[first] - depth
        while stop < len(rows) and packed[stop] == group:
            address = offsets[rows[stop]] + depth
            length = offsets[rows[stop] + 1] - address
            max_length, common, stop = max(max_length, length), min(common, length), stop + 1
            common = measure_common_prefix(source, offsets[first] + depth, source, address, common)
        for index in range(start, stop):
            if common == max_length:
                is_distinct[slots[index]] = index == start
                continue
            row = rows[index]
            address = offsets[row] + depth + common
            length = min(offsets[row + 1] - address, byte_count)
            word = shift_right(_read_word(source, address, length), 64 - 8 * byte_count)
            word = (group << 8 * byte_count | word) << _LENGTH_BITS | length
            packed[count], depths[row] = word << index_bits | count, depth + common + length
            rows[count], slots[count] = row, slots[index]
            count += 1
        start = stop
    return count


@kernel
def append_key_bits(
    keys: Words, position: int, values: Words, base: int, shift: int, width: int, flip: int
) -> None:
    """Add width bits of (values - base) >> shift, XOR flip, at bit position of each key."""
    first, used = keys[(position >> 6) * len(values) :], position & 63
    for row in range(len(values)):
        field = (subtract_wrapping(values[row], base) >> shift ^ flip) << 64 - width
        first[row] |= shift_right(field, used)
    second = first[len(values) :]
    for row in range(len(values) if used + width > 64 else 0):
        field = (subtract_wrapping(values[row], base) >> shift ^ flip) << 64 - width
        second[row] |= field << 64 - used


@kernel
def pack_key_bits(
    keys: Words,
    row_count: int,
    position: int,
    width: int,
    rows: Indices,
    index_bits: int,
    packed: Words,
) -> None:
    """Append to packed[i] width bits from bit position of the key of rows[i], and then i."""
    first, used = keys[(position >> 6) * row_count :], position & 63
    second = first[row_count:] if used + width > 64 else first
    for index in range(len(rows)):
        row = np.uint32(rows[index])
        bits = first[row] << used | shift_right(shift_right(second[row], 1), 63 - used)
        prefix = packed[index] << width | shift_right(bits, 64 - width)
        packed[index] = prefix << index_bits | index


@kernel
def record_sorted_rows(
    packed: Words, index_bits: int, rows: Indices, slots: Indices, order: Indices, ties: Indices
) -> int:
    """Put the row of sorted packed[i] at order[slots[i]]. Return the number of tied rows.

    Those rows go to ties, their indices in order to slots, and their group numbers to packed.
    """
    count, group, follows_tie = 0, -1, False
    for index in range(len(packed)):
        row, slot = rows[unsigned(packed[index] & make_mask(index_bits))], slots[index]
        order[np.uint32(slot)] = row
        is_last = index + 1 == len(packed)
        precedes_tie = not is_last and (packed[index] ^ packed[index + 1]) >> index_bits == 0
        if precedes_tie | follows_tie:
            group += not follows_tie
            target = unsigned(count)
            ties[target], slots[target], packed[target] = row, slot, group
            count += 1
        follows_tie = precedes_tie
    return count


@kernel
def search_boundaries(
    keys: Words, boundary_ranks: Words, starts: Words, stops: Words, ranks: Words, buckets: Indices
) -> None:
    """Replace each row's partition in buckets with its bucket.

    keys has the boundaries and then the rows. The rows of partition p are above the boundaries
    before starts[p], and below those from stops[p].
    """
    boundary_count, max_count = len(boundary_ranks), 0
    stride, scratch = boundary_count + len(buckets), allocate_words(2 * _SEARCH_BATCH_SIZE)
    counts, lasts = scratch[:_SEARCH_BATCH_SIZE], scratch[_SEARCH_BATCH_SIZE:]
    for partition in range(len(starts)):
        max_count = max(max_count, stops[partition] - starts[partition])
    for first in range(0, len(buckets), _SEARCH_BATCH_SIZE):
        batch, remaining = buckets[first : first + _SEARCH_BATCH_SIZE], max_count
        batch_keys, batch_ranks = keys[boundary_count + first :], ranks[first:]
        for index in range(len(batch)):
            slot = np.uint32(batch[index])
            counts[index], lasts[index] = starts[slot], stops[slot] - 1
        # The searches of a batch advance together, so that their loads overlap.
        while remaining:
            half = (remaining + 1) >> 1
            for index in range(len(batch)):
                probe, row = counts[index] + half - 1, index
                is_inside, probe = probe <= lasts[index], min(probe, boundary_count - 1)
                is_later = batch_ranks[index] >= boundary_ranks[unsigned(probe)]
                key, limit = batch_keys[index], keys[unsigned(probe)]
                while stride < len(keys) and key == limit and probe + stride < len(keys):
                    row, probe = row + stride, probe + stride
                    key, limit = batch_keys[unsigned(row)], keys[unsigned(probe)]
                is_above = (unsigned(key) > unsigned(limit)) | (key == limit) & is_later
                counts[index] += half * (is_inside & is_above)
            remaining -= half
        for index in range(len(batch)):
            batch[index] += counts[index]


@kernel
def reduce_hashes(hashes: Words, partition_count: int, partitions: Indices) -> None:
    """Write the unsigned remainders. Unlike that of integers, the division of floats vectorizes."""
    factor = (1 << 32) % partition_count
    for row in range(len(hashes)):
        # Below 2**53, and so exact, for up to 2**20 partitions.
        value = float(shift_right(hashes[row], 32) * factor + (hashes[row] & 0xFFFFFFFF))
        partitions[row] = np.int32(value - np.floor(value / partition_count) * partition_count)


@kernel
def count_bucket_rows(buckets: Indices, row_counts: Words) -> None:
    for row in range(len(buckets)):
        row_counts[np.uint32(buckets[row])] += 1


@kernel
def assign_bucket_positions(buckets: Indices, starts: Words) -> None:
    """Replace each row's bucket with its position, and advance starts to the stops."""
    for row in range(len(buckets)):
        bucket = np.uint32(buckets[row])
        buckets[row] = starts[bucket]
        starts[bucket] += 1
