"""Bit packing of fixed-width fields, where field i is values[i] - base - step * i.

Bitmaps and whole-byte fields are in plain little-endian order. Other widths are interleaved in
tiles, as in FastLanes: field i is in lane i % 32, and word w holds the next 64 bits of lane w % 32.
All lanes then shift alike, so the loops compile to SIMD. The last, partial tile is in plain order.
"""

from typing import Any

import numpy as np

from shardwire.encoding.bits import (
    MAX_PACKED_WIDTH,
    borrow_unaligned,
    fill_elements,
    make_mask,
    shift_right,
    signed,
    unsigned,
)
from shardwire.encoding.jit import Bytes, Indices, Words, borrow_as, expanded_subroutine, subroutine

_LANE_BITS = 5
_LANE_COUNT = 1 << _LANE_BITS
TILE_SIZE = 64 * _LANE_COUNT
_BATCH_SIZE = 512
# Masks that change no value let LLVM use 32-bit vector elements.
_MAX_LANE_LENGTH = 2**20 - 1
# Unpacking whole tiles is faster than single fields if at least one in this many is selected.
_MAX_DENSE_STRIDE = 8
# The size of the scratch argument of any subroutine.
SCRATCH_WORDS = TILE_SIZE


@subroutine
def append_bits(
    target: Words, bit_position: int, pending: int, field: int, width: int
) -> tuple[int, int]:
    """Write a field of at most MAX_PACKED_WIDTH bits to an unaligned view.

    pending holds the bits of the last, incomplete byte. Returns bit_position and pending.
    """
    used = bit_position & 7
    pending |= field << used
    target[unsigned(bit_position >> 3)] = pending
    return bit_position + width, pending >> ((used + width) & 56)


@subroutine
def load_bits(source: Words, bit_position: int) -> int:
    """Return the word at bit_position of an unaligned view; the caller masks it."""
    word: int = source[unsigned(bit_position >> 3)]
    return word >> (bit_position & 7)


@subroutine
def _count_interleaved(count: int, width: int) -> int:
    return count & -TILE_SIZE if width > 1 and width & 7 else 0


@subroutine
def _get_lane_start(bit_position: int) -> int:
    """Return the index of the word of lane 0 that holds a lane's bit_position."""
    return bit_position >> 6 << _LANE_BITS


@subroutine
def _join_words(low: int, high: int, shift: int) -> int:
    # LLVM compiles this idiom to a funnel shift.
    return shift_right(low, shift) | (high << (64 - shift)) if shift else low


@subroutine
def _add_trend(source: Any, count: int, base: int, step: int, target: Any) -> None:
    for index in range(count):
        target[index] = signed(source[index]) + base
        base += step


@expanded_subroutine
def _pack_tiles(values: Words, width: int, base: int, step: int, words: Words, depth: int) -> None:
    """Pack depth fields of each lane at a time. depth is a constant."""
    mask = make_mask(width)
    # With range, LLVM would peel one of the 32 iterations off the loop over lanes.
    for start in range(0, len(values), depth * _LANE_COUNT):
        position = (start >> _LANE_BITS) * width
        first, last = _get_lane_start(position), _get_lane_start(position + depth * width - 1)
        shift, trend, lane = position & 63, base + step * start, 0
        while lane < _LANE_COUNT:
            fields = row = 0
            while row < depth:
                value = values[unsigned(start + row * _LANE_COUNT + lane)] - step * lane
                fields |= (value - (trend + step * row * _LANE_COUNT) & mask) << row * width
                row += 1
            words[unsigned(first + lane)] = (
                words[unsigned(first + lane)] & ((1 << shift) - 1) | fields << shift
            )
            if first != last:
                words[unsigned(first + _LANE_COUNT + lane)] = shift_right(fields, 64 - shift)
            lane += 1


@expanded_subroutine
def _pack_plain(
    values: Words, start: int, width: int, base: int, step: int, target: Words, depth: int
) -> tuple[int, int]:
    """Pack whole groups of depth fields. Returns the next index, and the pending bits."""
    index, trend, position, pending = start, base + step * start, start * width, 0
    while index + depth <= len(values):
        fields = row = 0
        while row < depth:
            fields |= (values[unsigned(index + row)] - trend & make_mask(width)) << row * width
            trend += step
            row += 1
        position, pending = append_bits(target, position, pending, fields, depth * width)
        index += depth
    return index, pending


@expanded_subroutine
def _unpack_tiles(
    words: Words, width: int, base: int, step: int, values: Words, depth: int
) -> None:
    mask = make_mask(width)
    for start in range(0, len(values), depth * _LANE_COUNT):
        position, trend, lane = (start >> _LANE_BITS) * width, base + step * start, 0
        first, last = _get_lane_start(position), _get_lane_start(position + depth * width - 1)
        while lane < _LANE_COUNT:
            low, high = words[unsigned(first + lane)], words[unsigned(last + lane)]
            fields, row = _join_words(low, high, position & 63), 0
            while row < depth:
                value = (fields >> row * width & mask) + trend + step * lane
                values[unsigned(start + row * _LANE_COUNT + lane)] = (
                    value + step * row * _LANE_COUNT
                )
                row += 1
            lane += 1


@subroutine
def pack_values(values: Words, width: int, base: int, step: int, data: Bytes) -> None:
    """Store the low width bits of each field. May zero up to 8 bytes past the end."""
    count, words, mask = len(values), borrow_as(data, np.int64), make_mask(width)
    if width == 64:
        _add_trend(values, count, -base, -step, words)
    elif width == 32:
        _add_trend(values, count, -base, -step, borrow_as(data, np.uint32))
    elif width == 16:
        _add_trend(values, count, -base, -step, borrow_as(data, np.uint16))
    elif width == 8:
        _add_trend(values, count, -base, -step, data)
    elif width > 0:
        done = _count_interleaved(count, width)
        if width <= 16:
            _pack_tiles(values[:done], width, base, step, words, 4)
        elif width <= 32:
            _pack_tiles(values[:done], width, base, step, words, 2)
        else:
            _pack_tiles(values[:done], width, base, step, words, 1)
        if width == 1 and step == 0:
            done = count & -64
            for word_index in range(count >> 6):
                word = 0
                for bit in range(64):
                    word |= ((values[unsigned(64 * word_index + bit)] - base) & 1) << bit
                words[word_index] = word
        target, pending = borrow_unaligned(data), 0
        if 4 * width <= MAX_PACKED_WIDTH:
            done, pending = _pack_plain(values, done, width, base, step, target, 4)
        elif 2 * width <= MAX_PACKED_WIDTH:
            done, pending = _pack_plain(values, done, width, base, step, target, 2)
        position = done * width
        for index in range(done, count):
            field = (values[unsigned(index)] - base - step * index) & mask
            position, pending = append_bits(target, position, pending, field, width)


@subroutine
def unpack_values(data: Bytes, width: int, base: int, step: int, values: Words) -> None:
    """Invert pack_values, for all values or whole tiles. May read 8 bytes past the end."""
    count, words, mask = len(values), borrow_as(data, np.int64), make_mask(width)
    if width == 64:
        _add_trend(words, count, base, step, values)
    elif width == 32:
        _add_trend(borrow_as(data, np.uint32), count, base, step, values)
    elif width == 16:
        _add_trend(borrow_as(data, np.uint16), count, base, step, values)
    elif width == 8:
        _add_trend(data, count, base, step, values)
    elif width <= 1:
        for start in range(0, count, 64):
            word = words[unsigned(start * width >> 6)]
            for bit in range(min(count - start, 64)):
                values[unsigned(start + bit)] = (word >> bit & mask) + base
                base += step
    else:
        done = _count_interleaved(count, width)
        if width <= 16:
            _unpack_tiles(words, width, base, step, values[:done], 4)
        elif width <= 32:
            _unpack_tiles(words, width, base, step, values[:done], 2)
        else:
            _unpack_tiles(words, width, base, step, values[:done], 1)
        source = borrow_unaligned(data)
        for index in range(done, count):
            values[unsigned(index)] = (
                (load_bits(source, index * width) & mask) + base + step * index
            )


@expanded_subroutine
def _unpack_dense(
    data: Bytes, width: int, base: int, indices: Indices, values: Words, tile: Words
) -> None:
    done = 0
    while done < len(indices):
        start = indices[done] & -TILE_SIZE
        count = _count_below(indices[done : done + TILE_SIZE], start + TILE_SIZE)
        target, positions = values[done:], indices[done:]
        unpacked = target[:TILE_SIZE] if count == TILE_SIZE else tile
        unpack_values(data[start * width >> 3 :], width, base, 0, unpacked)
        for slot in range(count if count < TILE_SIZE else 0):
            target[slot] = tile[unsigned(positions[slot] - start)]
        done += count


@subroutine
def _unpack_sparse(
    words: Words, width: int, base: int, indices: Indices, values: Words, scratch: Words
) -> None:
    """Unpack up to _BATCH_SIZE interleaved fields. scratch has 2 * _BATCH_SIZE words."""
    # The loads have their own loop, so that the arithmetic before and after them vectorizes.
    addresses, mask = borrow_as(scratch, np.uint32)[2 * _BATCH_SIZE :], make_mask(width)
    for slot in range(len(indices)):
        position = ((indices[slot] >> _LANE_BITS) & _MAX_LANE_LENGTH) * (width & 63)
        lane = indices[slot] & (_LANE_COUNT - 1)
        addresses[slot] = _get_lane_start(position) + lane
        addresses[_BATCH_SIZE + slot] = _get_lane_start(position + ((width - 1) & 63)) + lane
    for slot in range(len(indices)):
        values[slot], scratch[slot] = words[addresses[slot]], words[addresses[_BATCH_SIZE + slot]]
    for slot in range(len(indices)):
        shift = ((indices[slot] >> _LANE_BITS) & 63) * (width & 63) & 63
        values[slot] = (_join_words(values[slot], scratch[slot], shift) & mask) + base


@subroutine
def _unpack_plain(data: Bytes, width: int, base: int, indices: Indices, values: Words) -> None:
    source, mask = borrow_unaligned(data), make_mask(width)
    if width & 7:
        for slot in range(len(indices)):
            values[slot] = source[unsigned(indices[slot] * width >> 3)]
        for slot in range(len(indices)):
            values[slot] = (values[slot] >> ((indices[slot] & 7) * (width & 7) & 7) & mask) + base
    else:
        for slot in range(len(indices)):
            values[slot] = (source[unsigned(indices[slot] * (width >> 3))] & mask) + base


@subroutine
def _count_below(indices: Indices, limit: int) -> int:
    count, remaining = 0, len(indices)
    while remaining:
        half = (remaining + 1) >> 1
        count += half * (indices[unsigned(count + half - 1)] < limit)
        remaining -= half
    return count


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
    """Unpack the values at the strictly increasing indices, out of count packed values."""
    split, done = _count_below(indices, _count_interleaved(count, width)), 0
    if width == 0:
        done = len(indices)
        fill_elements(values[:done], base)
    elif split and indices[split - 1] - indices[0] < _MAX_DENSE_STRIDE * split:
        done = split
        _unpack_dense(data, width, base, indices[:split], values, scratch)
    words = borrow_as(data, np.int64)
    while done < len(indices):
        batch = indices[done : min(done + _BATCH_SIZE, split if done < split else len(indices))]
        if done < split:
            _unpack_sparse(words, width, base, batch, values[done:], scratch)
        else:
            _unpack_plain(data, width, base, batch, values[done:])
        done += len(batch)
    for slot in range(len(indices) if step else 0):
        values[slot] += step * indices[slot]
