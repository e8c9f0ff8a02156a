"""Sets of keys that have one or more columns.

A key is a tuple of int64 lanes: one per 64 bits of a number, or a string's index in a string set.
A Bloom filter rejects most rows in vectorized loops, and the others probe a hash table.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shardwire.encoding.bitmaps import compact_bitmap, count_bitmap_bits, count_bitmap_words
from shardwire.encoding.bits import (
    allocate_words,
    copy_elements,
    count_trailing_zeros,
    fill_elements,
    make_mask,
    shift_right,
    signed,
    subtract_wrapping,
    unsigned,
)
from shardwire.encoding.filtering.bitmaps import get_tile_bitmap
from shardwire.encoding.filtering.hashing import allocate_slots, generate_seed, mix_word
from shardwire.encoding.filtering.sections import get_section, pack_sections
from shardwire.encoding.filtering.strings import keep_member_strings
from shardwire.encoding.floats import unscale_floats
from shardwire.encoding.jit import (
    Indices,
    Words,
    cached_subroutine,
    inline_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    FLOAT,
    KIND,
    NULL_COUNT,
    ROW_COUNT,
    SCALED_FLOAT,
    STRING,
    VALUE_BITS,
    VALUES,
    get_stream,
)
from shardwire.encoding.nulls import get_validity, insert_nulls
from shardwire.encoding.numbers import read_exceptions
from shardwire.encoding.packing import TILE_SIZE
from shardwire.encoding.streams import read_tiles
from shardwire.encoding.tables import BlockTable, get_block

# Each lane's string set follows, and is empty for a number.
_SEED, _COLUMNS, _LIMBS, _BLOOM_FILTER, _SLOTS, _KEYS, _STRING_SETS = range(7)
# This gives 16 to 32 bits a key, and under 1% of false positives.
_SLOTS_PER_BLOOM_WORD = 8


class Lane(NamedTuple):
    column: int
    limb: int
    values: Words
    strings: Words = np.empty(0, np.int64)


def build_key_set(lanes: Sequence[Lane]) -> Words:
    """Keys may repeat. Upper limbs and floats have their stored form, and zero is positive."""
    slots = allocate_slots(len(lanes[0].values))
    key_set = pack_sections(
        [
            [generate_seed()],
            [lane.column for lane in lanes],
            [lane.limb for lane in lanes],
            np.zeros(max(len(slots) // _SLOTS_PER_BLOOM_WORD, 1), np.int64),
            slots.view(np.int64),
            np.stack([lane.values for lane in lanes], axis=1).ravel(),
            *(lane.strings for lane in lanes),
        ]
    )
    _insert_keys(key_set)
    return key_set


@inline_subroutine
def _get_bloom_bits(digest: int) -> int:
    return (1 << shift_right(digest, 58)) | (1 << (digest >> 52 & 63)) | (1 << (digest >> 46 & 63))


@inline_subroutine
def _find_slot(
    slots: Indices, keys: Words, lane_count: int, digest: int, lanes: Words, start: int, stride: int
) -> int:
    """Return the slot of the key at lanes[start::stride], or the empty slot where it belongs."""
    slot = digest & (len(slots) - 1)
    while slots[unsigned(slot)] >= 0:
        first, lane = slots[unsigned(slot)] * lane_count, 0
        while keys[unsigned(first + lane)] == lanes[unsigned(start + lane * stride)]:
            lane += 1
            if lane == lane_count:
                return slot
        slot = (slot + 1) & (len(slots) - 1)
    return slot


@kernel
def _insert_keys(key_set: Words) -> None:
    slots, keys = get_section(key_set, _SLOTS).view(np.int32), get_section(key_set, _KEYS)
    bloom_filter, lane_count = (
        get_section(key_set, _BLOOM_FILTER),
        len(get_section(key_set, _COLUMNS)),
    )
    for index in range(len(keys) // lane_count):
        digest = key_set[key_set[_SEED]]
        for lane in range(lane_count):
            digest = mix_word(digest ^ keys[index * lane_count + lane])
        bloom_filter[digest & (len(bloom_filter) - 1)] |= _get_bloom_bits(digest)
        slots[_find_slot(slots, keys, lane_count, digest, keys, index * lane_count, 1)] = index


@subroutine
def _is_read_in_tiles(block: Words) -> bool:
    """Return whether the block's streams hold each row's lanes as they are."""
    return bool(block[NULL_COUNT] == 0 and block[KIND] < FLOAT)


@subroutine
def _decode_lane(
    block: Words, limb: int, strings: Words, bitmap: Words, tile: Words, rows: Words
) -> None:
    """Write each candidate's lane to rows. The block has values, and no candidate is null."""
    values, validity = rows[: len(rows) - block[NULL_COUNT]], get_validity(block)[: len(bitmap)]
    if block[KIND] == STRING:
        candidates = bitmap
        if block[NULL_COUNT]:
            candidates = allocate_words(len(bitmap))
            copy_elements(bitmap, candidates)
            candidates = compact_bitmap(candidates, validity)
        fill_elements(values, -1)
        keep_member_strings(
            block, strings, candidates[: count_bitmap_words(len(values))], tile, values
        )
    else:
        read_tiles(get_stream(block, VALUES + limb), 0, values)
    if block[KIND] == SCALED_FLOAT:
        unscale_floats(block, values, read_exceptions(block))
    if block[KIND] in (FLOAT, SCALED_FLOAT):
        negative_zero = -1 << (block[VALUE_BITS] - 1)
        for index in range(len(values)):
            values[index] = 0 if values[index] == negative_zero else values[index]
    if block[NULL_COUNT]:
        insert_nulls(rows, len(values), validity)


@cached_subroutine
def keep_key_rows(
    table: BlockTable, extent: int, positions: Words, key_set: Words, bitmap: Words, found: Indices
) -> None:
    """positions maps schema columns to those of table. No candidate has a null.

    Unless found is empty, it receives the index of the key of each row that is kept.
    """
    columns, limbs = get_section(key_set, _COLUMNS), get_section(key_set, _LIMBS)
    slots, keys = get_section(key_set, _SLOTS).view(np.int32), get_section(key_set, _KEYS)
    bloom_filter, lane_count = get_section(key_set, _BLOOM_FILTER), len(columns)
    row_count = get_block(table, extent, positions[columns[0]])[ROW_COUNT]
    bloom_mask = len(bloom_filter) - 1
    tiles, digests = allocate_words(lane_count * TILE_SIZE), allocate_words(TILE_SIZE)
    decoded_starts, size = allocate_words(lane_count), 0
    for lane in range(lane_count):
        decoded_starts[lane] = size
        size += (
            0
            if _is_read_in_tiles(get_block(table, extent, positions[columns[lane]]))
            else row_count
        )
    decoded = allocate_words(size)
    for lane in range(lane_count):
        block = get_block(table, extent, positions[columns[lane]])
        if not _is_read_in_tiles(block):
            strings, rows = (
                get_section(key_set, _STRING_SETS + lane),
                decoded[decoded_starts[lane] :],
            )
            _decode_lane(block, limbs[lane], strings, bitmap, digests, rows[:row_count])

    for start in range(0, row_count, TILE_SIZE):
        words = get_tile_bitmap(bitmap, start)
        if not count_bitmap_bits(words):
            continue
        fill_elements(digests, key_set[key_set[_SEED]])
        for lane in range(lane_count):
            block, tile = (
                get_block(table, extent, positions[columns[lane]]),
                tiles[lane * TILE_SIZE :][:TILE_SIZE],
            )
            if _is_read_in_tiles(block):
                read_tiles(get_stream(block, VALUES + limbs[lane]), start, tile)
            else:
                copy_elements(decoded[decoded_starts[lane] + start :][:TILE_SIZE], tile)
            for row in range(TILE_SIZE):
                digests[row] = mix_word(digests[row] ^ tile[row])
        for index in range(len(words)):
            word = 0
            for bit in range(64):
                digest = digests[unsigned(64 * index + bit)]
                missing_bits = (
                    _get_bloom_bits(digest) & ~bloom_filter[unsigned(digest & bloom_mask)]
                )
                word |= signed(missing_bits == 0) << bit
            words[index] &= word
        for index in range(len(words)):
            word = words[index]
            while word:
                row = 64 * index + count_trailing_zeros(word)
                word &= subtract_wrapping(word, 1)
                digest = digests[unsigned(row)]
                slot = _find_slot(slots, keys, lane_count, digest, tiles, row, TILE_SIZE)
                words[index] ^= signed(slots[unsigned(slot)] < 0) << (row & 63)
                if len(found):
                    found[unsigned(start + row)] = slots[unsigned(slot)]


@kernel
def find_key_indices(table: BlockTable, key_set: Words, found: Indices) -> None:
    """Write the index of the last equal key of each row that has one. table has one extent."""
    positions = allocate_words(table.entries.shape[1])
    for column in range(len(positions)):
        positions[column] = column
    bitmap = allocate_words(count_bitmap_words(len(found)))
    fill_elements(bitmap, -1)
    if len(found) & 63:
        bitmap[-1] = make_mask(len(found) & 63)
    keep_key_rows(table, 0, positions, key_set, bitmap, found)
