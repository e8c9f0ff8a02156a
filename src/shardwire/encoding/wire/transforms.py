"""Reversible transforms that expose redundancy which an order-0 coder cannot see."""

from typing import Any

import numpy as np

from shardwire.encoding.bits import (
    HASH_MULTIPLIER,
    INT64_MAX,
    allocate_padded,
    allocate_words,
    copy_elements,
    copy_span,
    fill_elements,
    get_bit_length,
    shift_right,
    signed,
    subtract_wrapping,
    take_sample,
    unsigned,
    view_unaligned,
)
from shardwire.encoding.jit import Bytes, Words, subroutine

MAX_PLANE_COUNT = 64
_TRANSPOSE_BATCH_SIZE = 512
# A repeated window must hold this much information before a back-reference to it pays off.
_MATCH_BITS = 30
_PROBE_LENGTH = 8
_LONG_PERIOD_REPETITION = 0.3


@subroutine
def remove_common_factor(values: Words) -> tuple[int, int]:
    """Replace each value, in place, with q in factor * q + remainder. Returns those two.

    Coarse timestamps in fine units and floats widened from float32 have such a factor.
    """
    sample, factor = take_sample(values, 32), 0
    for index in range(len(sample)):
        other = abs(subtract_wrapping(sample[index], values[0])) & INT64_MAX
        while other and factor != 1:
            factor, other = other, factor % other
    if factor <= 1:
        return 1, 0
    remainder = values[0] % factor
    for index in range(len(values)):
        if values[index] % factor != remainder:
            return 1, 0
    for index in range(len(values)):
        values[index] //= factor
    return factor, remainder


@subroutine
def assign_groups(values: Words) -> tuple[Words, Words]:
    """Number equal values in order of first appearance. Returns the numbers and their values.

    A hash collision starts a new group, which costs a little compression but no branch.
    """
    slot_bits = get_bit_length(len(values)) + 1
    slots = np.empty(1 << slot_bits, np.int32)
    fill_elements(slots, 0)
    groups, distinct = allocate_words(len(values)), allocate_words(len(values))
    # The first pass finds an earlier equal value, so that no load depends on the group count.
    for index in range(len(values)):
        slot = unsigned(shift_right(values[index] * HASH_MULTIPLIER, 64 - slot_bits))
        groups[index] = slots[slot]
        slots[slot] = index
    count = 0
    for index in range(len(values)):
        value, earlier = values[index], unsigned(groups[index])
        is_new = signed((values[earlier] != value) | (index == 0))
        groups[index] = max(groups[earlier], count * is_new)
        distinct[unsigned(count)] = value
        count += is_new
    return groups, distinct[:count]


@subroutine
def encode_repeats(groups: Words) -> Words:
    """Return 0 for the first value of each group, and the group number plus 1 for the others."""
    references = allocate_words(len(groups))
    count = 0
    for index in range(len(groups)):
        group = groups[index]
        # LLVM would compile a comparison to an unpredictable branch.
        repeat_mask = subtract_wrapping(group, count) >> 63
        references[index] = (group + 1) & repeat_mask
        count += 1 + repeat_mask
    return references


@subroutine
def decode_repeats(references: Words, distinct: Words) -> bool:
    """Replace references with their values. Returns whether they were all in range."""
    count = 0
    for index in range(len(references)):
        is_new = signed(references[index] == 0)
        count += is_new
        group = unsigned(references[index] + count * is_new - 1)
        if group >= unsigned(len(distinct)):
            return False
        references[index] = distinct[group]
    return True


@subroutine
def encode_by_key(values: Words, groups: Words, group_count: int) -> tuple[Words, Words]:
    """Predict each value from the previous one in the same group of another column.

    Returns the first value of each group, and the other values' differences from the prediction.
    """
    previous, is_seen = allocate_words(group_count), allocate_padded(group_count)
    fill_elements(previous, 0)
    fill_elements(is_seen, 0)
    heads, residuals = allocate_words(len(values)), allocate_words(len(values))
    residual_count = 0
    for index in range(len(values)):
        value, group = values[index], unsigned(groups[index])
        heads[unsigned(index - residual_count)] = value
        residuals[unsigned(residual_count)] = value - previous[group]
        residual_count += signed(is_seen[group])
        previous[group], is_seen[group] = value, 1
    return heads[: len(values) - residual_count], residuals[:residual_count]


@subroutine
def decode_by_key(parts: Words, head_count: int, groups: Words, group_count: int) -> Words:
    """Invert encode_by_key, given the heads followed by the residuals."""
    previous, is_seen = allocate_words(group_count), allocate_padded(group_count)
    fill_elements(previous, 0)
    fill_elements(is_seen, 0)
    values = allocate_words(len(parts))
    residual_count = 0
    for index in range(len(parts)):
        group = unsigned(groups[index])
        is_residual = signed(is_seen[group])
        source = index - residual_count
        source += (head_count + residual_count - source) * is_residual
        value = values[index] = previous[group] + parts[unsigned(min(source, len(parts) - 1))]
        previous[group], is_seen[group] = value, 1
        residual_count += is_residual
    return values


@subroutine
def measure_planes(offsets: Words) -> Words:
    """Return the bounds of planes: plane p has byte p of each string, and the last the rest."""
    string_count = len(offsets) - 1
    last = min(offsets[-1] // max(string_count, 1), MAX_PLANE_COUNT)
    length_counts, bounds = allocate_words(last + 1), allocate_words(last + 2)
    fill_elements(length_counts, 0)
    for index in range(string_count):
        length_counts[unsigned(min(offsets[index + 1] - offsets[index], last))] += 1
    bounds[0], bounds[-1] = 0, offsets[-1]
    for plane in range(last):
        string_count -= length_counts[plane]
        bounds[plane + 1] = bounds[plane] + string_count
    return bounds


@subroutine
def transpose_text(
    text: Bytes, planes: Bytes, offsets: Words, bounds: Words, to_planes: bool
) -> None:
    """Copy the padded text to the padded planes, or back."""
    last = len(bounds) - 2
    cursors = allocate_words(last)
    copy_elements(bounds[:last], cursors)
    text_view, planes_view, position = view_unaligned(text), view_unaligned(planes), bounds[last]
    # The last plane goes first, because copy_span overruns into the following strings.
    for index in range(len(offsets) - 1):
        start, length = offsets[index] + last, offsets[index + 1] - offsets[index] - last
        if length > 0:
            if to_planes:
                copy_span(text_view, start, planes_view, position, length)
            else:
                copy_span(planes_view, position, text_view, start, length)
            position += length
    starts, stops = allocate_words(_TRANSPOSE_BATCH_SIZE), allocate_words(_TRANSPOSE_BATCH_SIZE)
    for first in range(0, len(offsets) - 1, _TRANSPOSE_BATCH_SIZE):
        # Exhausted strings drop out of starts and stops, so no loop branches on a length.
        count = 0
        for index in range(first, min(first + _TRANSPOSE_BATCH_SIZE, len(offsets) - 1)):
            start, stop = offsets[unsigned(index)], offsets[unsigned(index + 1)]
            starts[unsigned(count)], stops[unsigned(count)] = start, stop
            count += start < stop
        for plane in range(last):
            cursor, active_count, count = cursors[plane], count, 0
            cursors[plane] += active_count
            for index in range(active_count):
                start, stop = starts[index], stops[index]
                if to_planes:
                    planes[unsigned(cursor + index)] = text[unsigned(start)]
                else:
                    text[unsigned(start)] = planes[unsigned(cursor + index)]
                starts[unsigned(count)], stops[unsigned(count)] = start + 1, stop
                count += start + 1 < stop


@subroutine
def _occurs_earlier(values: Any, start: int) -> bool:
    is_found = False
    for index in range(start):
        is_match = True
        for offset in range(_PROBE_LENGTH):
            is_match &= values[unsigned(index + offset)] == values[unsigned(start + offset)]
        is_found |= is_match
    return is_found


@subroutine
def measure_repetition(values: Any, bits_per_value: float, window_size: int) -> float:
    """Return the fraction of values that end a window which occurred before, as LZ77 would find."""
    if window_size == 0:
        return 0.0
    minimum = 0.0
    # Two vectorized probes find the periods that are longer than window_size.
    if (
        len(values) > window_size
        and _PROBE_LENGTH * bits_per_value > get_bit_length(len(values)) + 6
        and _occurs_earlier(values, len(values) * 5 // 8)
        and _occurs_earlier(values, len(values) * 7 // 8)
    ):
        minimum = _LONG_PERIOD_REPETITION
    values = values[:window_size]
    # Each value leaves the rolling hash after 64 / shift steps.
    shift = min(max(int(64 * bits_per_value / _MATCH_BITS + 0.5), 1), 32)
    slot_bits = min(get_bit_length(len(values)), 16)
    slots = np.empty(1 << slot_bits, np.int32)
    fill_elements(slots, 0)
    window = match_count = 0
    for index in range(len(values)):
        mixed = signed(values[index]) * HASH_MULTIPLIER
        window = (window << shift) + (mixed ^ shift_right(mixed, 32))
        digest = window * HASH_MULTIPLIER
        slot, fingerprint = unsigned(shift_right(digest, 64 - slot_bits)), np.int32(digest >> 20)
        match_count += slots[slot] == fingerprint
        slots[slot] = fingerprint
    return max(minimum, match_count / len(values))
