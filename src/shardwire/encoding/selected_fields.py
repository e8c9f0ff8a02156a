"""Unpacks the fields at strictly increasing indices. packing.py describes their layout.

Plain Numba has no vector compress instruction, so a scalar loop copies each selected field. All
arithmetic is in the loops before and after it, which vectorize.
"""

from typing import Any

import numpy as np

from shardwire.encoding.bits import borrow_unaligned, make_mask, shift_right, signed, unsigned
from shardwire.encoding.jit import Bytes, Indices, Words, borrow_as, expanded_subroutine, subroutine
from shardwire.encoding.packing import (
    LANE_BITS,
    LANE_COUNT,
    TILE_SIZE,
    count_interleaved,
    get_lane_start,
    join_words,
    unpack_values,
)

_BATCH_SIZE = 512
# Masks that change no value let LLVM use 32-bit vector elements.
_MAX_LANE_LENGTH = 2**20 - 1
# Unpacking whole tiles is faster than single fields if at least one in this many is selected.
_MAX_DENSE_STRIDE = 8


@subroutine
def count_below(indices: Any, limit: int) -> int:
    count, remaining = 0, len(indices)
    while remaining:
        half = (remaining + 1) >> 1
        count += half * (indices[unsigned(count + half - 1)] < limit)
        remaining -= half
    return count


@subroutine
def _copy_fields(fields: Any, positions: Any, base: int, values: Words) -> None:
    for slot in range(len(positions)):
        values[slot] = signed(fields[positions[slot]]) + base


@subroutine
def _add_steps(indices: Indices, step: int, values: Words) -> None:
    for slot in range(len(indices) if step else 0):
        values[slot] += step * indices[slot]


@subroutine
def plan_tiles(indices: Indices, plan: Indices) -> None:
    """Fill plan, as long as indices, for unpack_dense. All streams with these indices share it.

    Its first half has each field's 16-bit position in an unpacked tile, and its second half the
    number of indices in each tile that has any. The first number is 0 if they are too sparse.
    """
    positions = borrow_as(plan, np.uint16)
    tile_count = done = 0
    while done < len(indices):
        if tile_count * TILE_SIZE >= _MAX_DENSE_STRIDE * len(indices) - TILE_SIZE // 2:
            positions[len(indices)] = 0
            return
        limit = (indices[done] & -TILE_SIZE) + TILE_SIZE
        count = count_below(indices[done : done + TILE_SIZE], limit)
        positions[len(indices) + tile_count] = count
        tile_count += 1
        done += count
    for slot in range(len(indices)):
        index = indices[slot] & (TILE_SIZE - 1)
        lane, half = index & (LANE_COUNT - 1), index >> LANE_BITS & 1
        positions[slot] = index & -2 * LANE_COUNT | lane << 1 | half


@expanded_subroutine
def _unpack_pairs(words: Words, width: int, pairs: Words) -> None:
    """Unpack a tile to 32-bit fields, with two successive fields of a lane in each word."""
    mask = make_mask(width)
    for start in range(0, TILE_SIZE // 2, LANE_COUNT):
        position, lane = 2 * width * (start >> LANE_BITS), 0
        first, last = get_lane_start(position), get_lane_start(position + 2 * width - 1)
        while lane < LANE_COUNT:
            low, high = words[unsigned(first + lane)], words[unsigned(last + lane)]
            fields = join_words(low, high, position & 63)
            pairs[unsigned(start + lane)] = fields & mask | fields << (32 - width) & mask << 32
            lane += 1


@expanded_subroutine
def unpack_dense(
    data: Bytes,
    count: int,
    width: int,
    base: int,
    step: int,
    indices: Indices,
    plan: Indices,
    values: Words,
    scratch: Words,
) -> int:
    """Like unpack_selected, for the first indices only. Return their number."""
    positions, stop = borrow_as(plan, np.uint16), count_interleaved(count, width)
    tile_index = done = 0
    while done < len(indices) and indices[done] < stop and width < 32:
        start, size = indices[done] & -TILE_SIZE, signed(positions[len(indices) + tile_index])
        tile, target = data[start * width >> 3 :], values[done : done + size]
        if size == 0:
            break
        if size == TILE_SIZE:
            unpack_values(tile, width, base + step * start, step, target)
        else:
            _unpack_pairs(borrow_as(tile, np.int64), width, scratch)
            _copy_fields(borrow_as(scratch, np.uint32), positions[done : done + size], base, target)
            _add_steps(indices[done : done + size], step, target)
        tile_index += 1
        done += size
    return done


@expanded_subroutine
def _unpack_sparse(
    words: Words, width: int, base: int, indices: Indices, values: Words, scratch: Words
) -> None:
    """Unpack up to _BATCH_SIZE interleaved fields, none of which starts in a lane's last word."""
    addresses, pairs = borrow_as(scratch, np.uint32), scratch[_BATCH_SIZE:]
    following, mask = words[LANE_COUNT:], make_mask(width)
    for slot in range(len(indices)):
        position = ((indices[slot] >> LANE_BITS) & _MAX_LANE_LENGTH) * (width & 63)
        addresses[slot] = get_lane_start(position) | indices[slot] & (LANE_COUNT - 1)
    for slot in range(len(indices)):
        low, high = words[addresses[slot]], following[addresses[slot]]
        pairs[unsigned(2 * slot)], pairs[unsigned(2 * slot + 1)] = low, high
    for slot in range(len(indices)):
        shift = ((indices[slot] >> LANE_BITS) & 63) * (width & 63) & 63
        field = join_words(pairs[unsigned(2 * slot)], pairs[unsigned(2 * slot + 1)], shift)
        values[slot] = (field & mask) + base


@expanded_subroutine
def _unpack_plain(data: Bytes, width: int, base: int, indices: Indices, values: Words) -> None:
    source, mask, positions = (
        borrow_unaligned(data),
        make_mask(width),
        borrow_as(indices, np.uint32),
    )
    if width == 64:
        _copy_fields(borrow_as(data, np.int64), positions, base, values)
    elif width == 32:
        _copy_fields(borrow_as(data, np.uint32), positions, base, values)
    elif width & 7:
        for slot in range(len(indices)):
            values[slot] = source[unsigned(indices[slot] * width >> 3)]
        for slot in range(len(indices)):
            values[slot] = (values[slot] >> ((indices[slot] & 7) * (width & 7) & 7) & mask) + base
    else:
        for slot in range(len(indices)):
            values[slot] = (source[unsigned(indices[slot] * (width >> 3))] & mask) + base


@expanded_subroutine
def unpack_selected(
    data: Bytes,
    count: int,
    width: int,
    base: int,
    step: int,
    indices: Indices,
    values: Words,
    scratch: Words,
) -> None:
    """Unpack the values at indices, out of count packed values."""
    if width == 0:
        for slot in range(len(indices)):
            values[slot] = base + step * indices[slot]
        return
    words, stop = borrow_as(data, np.int64), count_interleaved(count, width)
    split = sparse_count = count_below(indices, stop)
    while sparse_count and indices[sparse_count - 1] >= stop - 64 // width * LANE_COUNT:
        # The field is in its lane's last word, so there is no following word to read.
        sparse_count -= 1
        index = indices[sparse_count]
        position = (index >> LANE_BITS) * width
        word = words[unsigned(get_lane_start(position) + (index & (LANE_COUNT - 1)))]
        field = shift_right(word, position & 63) & make_mask(width)
        values[sparse_count] = field + base + step * index
    for done in range(0, sparse_count, _BATCH_SIZE):
        batch = indices[done : min(done + _BATCH_SIZE, sparse_count)]
        _unpack_sparse(words, width, base, batch, values[done:], scratch)
        _add_steps(batch, step, values[done:])
    for done in range(split, len(indices), _BATCH_SIZE):
        batch = indices[done : done + _BATCH_SIZE]
        _unpack_plain(data, width, base, batch, values[done:])
        _add_steps(batch, step, values[done:])
