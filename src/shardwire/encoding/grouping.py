"""Grouped aggregates on packed blocks, for dictionary strings and integer keys of a small range.

Each key is a digit of the index of a slot, with digit 0 for null. Rows are unpacked a few tiles at
a time, so no column is ever decoded whole.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shardwire.encoding.bitmaps import count_bitmap_bits, write_set_bits
from shardwire.encoding.bits import (
    INT64_MAX,
    INT64_MIN,
    allocate_words,
    copy_elements,
    count_set_bits,
    fill_elements,
    get_bit_length,
    get_range_width,
    make_mask,
    unsigned,
)
from shardwire.encoding.floats import convert_bits, unscale_floats
from shardwire.encoding.jit import Bytes, Indices, Words, borrow_array, kernel, subroutine
from shardwire.encoding.layout import (
    FLAGS,
    FLOAT,
    HAS_RANGE,
    KIND,
    MAXIMUM,
    MINIMUM,
    NULL_COUNT,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    ROW_COUNT,
    SCALED_FLOAT,
    STRING,
    SUFFIX_TEXT,
    UNSIGNED,
    VALUE_BITS,
    VALUES,
    get_stream,
)
from shardwire.encoding.nulls import get_validity
from shardwire.encoding.numbers import read_exceptions
from shardwire.encoding.packing import SCRATCH_WORDS, TILE_SIZE
from shardwire.encoding.streams import COUNT, get_data, read_stream, read_tiles, take_values
from shardwire.encoding.tables import (
    ALL_ROWS,
    BlockTable,
    Selections,
    count_selected_rows,
    get_bitmap,
    get_block,
)

# The accumulators of a column. An integer sum is (HIGH_SUM << 32) + SUM.
NULLS, SUM, HIGH_SUM, MIN, MAX = range(5)
_ACCUMULATOR_COUNT = 5
_WINDOW_SIZE = 2 * TILE_SIZE
_BUFFER_SIZE = _WINDOW_SIZE + 64
# With few groups, consecutive rows use separate slots, so that their additions can overlap.
_LANE_COUNT = 8
_MIN_SLOT_LIMIT = 4096
_MAX_ACCUMULATOR_WORDS = 1 << 22
_LOW_MASK = 2**32 - 1


class KeyDomain(NamedTuple):
    """Digit d stands for the integer `minimum + d - 1`, or for string d - 1 of `text`."""

    digit_count: int
    minimum: int
    offsets: Words
    text: Bytes
    # For strings, the digit of each entry of each extent's dictionary.
    digits: Words


class GroupTotals(NamedTuple):
    """The last index of each array is the group. Several groups can have the same keys."""

    domains: list[KeyDomain]
    digits: Sequence[Words]
    row_counts: Words
    # Indexed by value column and accumulator. Those of a float column hold float64 bits.
    accumulators: Words


@subroutine
def _is_float(block: Words) -> bool:
    return bool((block[KIND] == FLOAT) | (block[KIND] == SCALED_FLOAT))


@subroutine
def _fits_int64(block: Words) -> bool:
    is_wrapped = (block[KIND] == UNSIGNED) & (block[MINIMUM] | block[MAXIMUM] < 0)
    has_range = block[FLAGS] & HAS_RANGE != 0
    return bool(block[NULL_COUNT] == block[ROW_COUNT] or (has_range and not is_wrapped))


@kernel
def _find_key_range(table: BlockTable, column: int) -> tuple[int, int, int]:
    """Return a bound on the number of values (or -1), their minimum, and a bound on their text."""
    minimum, maximum, entry_count, text_bytes = INT64_MAX, INT64_MIN, 0, 0
    for extent in range(len(table.entries)):
        block = get_block(table, extent, column)
        if block[KIND] == STRING:
            if get_stream(block, SUFFIX_TEXT)[COUNT]:
                return -1, 0, 0
            entry_count += get_stream(block, PREFIX_OFFSETS)[COUNT] - 1
            text_bytes += get_stream(block, PREFIX_TEXT)[COUNT] + 1
        elif _is_float(block) or not _fits_int64(block):
            return -1, 0, 0
        elif block[NULL_COUNT] < block[ROW_COUNT]:
            minimum, maximum = min(minimum, block[MINIMUM]), max(maximum, block[MAXIMUM])
    if minimum > maximum:
        return entry_count, 0, text_bytes
    return (maximum - minimum + 1 if get_range_width(minimum, maximum) < 32 else -1), minimum, 0


@subroutine
def _hash_span(data: Bytes) -> int:
    digest = unsigned(len(data))
    for index in range(len(data)):
        digest = (digest ^ unsigned(data[index])) * unsigned(0x2545F4914F6CDD1D)
    return int(np.int64(digest >> unsigned(32)))


@kernel
def hash_spans(data: Bytes, offsets: Words) -> Words:
    """Return a 32-bit hash of the bytes between each two offsets."""
    hashes = allocate_words(len(offsets) - 1)
    for index in range(len(hashes)):
        hashes[index] = _hash_span(borrow_array(data)[offsets[index] : offsets[index + 1]])
    return hashes


@kernel
def _merge_dictionaries(
    table: BlockTable, column: int, offsets: Words, text: Bytes, digits: Words
) -> int:
    """Fill the arrays of a KeyDomain, and return the number of distinct strings."""
    hash_table = allocate_words(2 << get_bit_length(len(digits)))
    fill_elements(hash_table, 0)
    offsets[0] = count = entry = 0
    for extent in range(len(table.entries)):
        block = get_block(table, extent, column)
        source = get_data(get_stream(block, PREFIX_TEXT))
        source_offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
        for code in range(len(source_offsets) - 1):
            start, length = offsets[count], source_offsets[code + 1] - source_offsets[code]
            string = source[source_offsets[code] : source_offsets[code + 1]]
            copy_elements(string, text[start:])
            position = _hash_span(string) & (len(hash_table) - 1)
            while hash_table[position]:
                other = offsets[hash_table[position] - 1]
                is_equal = offsets[hash_table[position]] - other == length
                for index in range(length if is_equal else 0):
                    is_equal &= text[other + index] == text[start + index]
                if is_equal:
                    break
                position = (position + 1) & (len(hash_table) - 1)
            if not hash_table[position]:
                count += 1
                hash_table[position], offsets[count] = count, start + length
            digits[entry] = hash_table[position]
            entry += 1
    return count


class _Window(NamedTuple):
    """Buffers for the selected rows among _WINDOW_SIZE consecutive ones."""

    # Counted from the window's first row.
    rows: Indices
    slots: Words
    values: Words
    # For a block with nulls, the index in `rows` of each value.
    positions: Indices
    value_slots: Words
    value_indices: Indices
    scratch: Words


@subroutine
def _locate_values(block: Words, window: _Window, start: int, count: int, rank: int) -> int:
    """Fill value_indices and positions, and return the number of selected rows with a value.

    rank is the index of the block's first value from row start.
    """
    rows, indices, positions = window.rows, window.value_indices, window.positions
    if block[NULL_COUNT] == 0:
        for index in range(count if count < _WINDOW_SIZE else 0):
            indices[index] = start + rows[index]
        return count
    if block[NULL_COUNT] == block[ROW_COUNT]:
        return 0
    validity, ranks, value_count = get_validity(block)[start >> 6 :], window.scratch, 0
    if count == _WINDOW_SIZE:
        for index in range(count):
            indices[index] = rank + index
        return write_set_bits(validity[: count >> 6], positions, window.scratch)
    for index in range((rows[count - 1] >> 6) + 1):
        ranks[index] = rank
        rank += count_set_bits(validity[index])
    for index in range(count):
        word_index, bit = unsigned(rows[index] >> 6), rows[index] & 63
        word = validity[word_index]
        indices[unsigned(value_count)] = ranks[word_index] + count_set_bits(word & make_mask(bit))
        positions[unsigned(value_count)] = index
        value_count += (word >> bit) & 1
    return value_count


@subroutine
def _unpack_window(block: Words, window: _Window, start: int, value_count: int) -> Words:
    stream, values = get_stream(block, VALUES), window.values[:value_count]
    if value_count == _WINDOW_SIZE and block[NULL_COUNT] == 0:
        read_tiles(stream, start, values)
    elif value_count:
        take_values(stream, window.value_indices[:value_count], values, window.scratch)
    return values


@subroutine
def _add_digits(
    block: Words, window: _Window, keys: Words, digits: Words, minimum: int, stride: int
) -> None:
    slots, positions = window.slots, window.positions
    if block[KIND] == STRING:
        for index in range(len(keys)):
            keys[index] = digits[unsigned(keys[index])] - 1
    if block[NULL_COUNT]:
        for index in range(len(keys)):
            slots[unsigned(positions[index])] += (keys[index] - minimum + 1) * stride
    else:
        for index in range(len(keys)):
            slots[index] += (keys[index] - minimum + 1) * stride


@subroutine
def _accumulate_integers(
    block: Words, values: Words, slots: Words, functions: int, totals: Words
) -> None:
    size = len(totals) // _ACCUMULATOR_COUNT
    sums, high_sums = totals[SUM * size :], totals[HIGH_SUM * size :]
    minimums, maximums = totals[MIN * size :], totals[MAX * size :]
    if functions >> SUM & 1 and -_LOW_MASK <= block[MINIMUM] <= block[MAXIMUM] <= _LOW_MASK:
        for index in range(len(values)):
            sums[unsigned(slots[index])] += values[index]
    elif functions >> SUM & 1:
        for index in range(len(values)):
            sums[unsigned(slots[index])] += values[index] & _LOW_MASK
            high_sums[unsigned(slots[index])] += values[index] >> 32
    for index in range(len(values) if functions >> MIN & 1 else 0):
        if values[index] < minimums[unsigned(slots[index])]:
            minimums[unsigned(slots[index])] = values[index]
    for index in range(len(values) if functions >> MAX & 1 else 0):
        if values[index] > maximums[unsigned(slots[index])]:
            maximums[unsigned(slots[index])] = values[index]


@subroutine
def _accumulate_floats(
    block: Words, bits: Words, slots: Words, functions: int, words: Words
) -> None:
    values, totals = bits.view(np.float64), words.view(np.float64)
    for index in range(len(bits) if block[VALUE_BITS] == 32 else 0):
        bits[index] = np.float64(convert_bits(bits[index], 32)).view(np.int64)
    size = len(totals) // _ACCUMULATOR_COUNT
    sums, minimums, maximums = totals[SUM * size :], totals[MIN * size :], totals[MAX * size :]
    for index in range(len(values) if functions >> SUM & 1 else 0):
        sums[unsigned(slots[index])] += values[index]
    # An extreme starts as NaN, and stays so only if the group has no other value.
    for index in range(len(values) if functions >> MIN & 1 else 0):
        if not values[index] >= minimums[unsigned(slots[index])] and not np.isnan(values[index]):
            minimums[unsigned(slots[index])] = values[index]
    for index in range(len(values) if functions >> MAX & 1 else 0):
        if not values[index] <= maximums[unsigned(slots[index])] and not np.isnan(values[index]):
            maximums[unsigned(slots[index])] = values[index]


@subroutine
def _remove_null_slots(window: _Window, count: int, value_count: int, null_counts: Words) -> Words:
    """Count the rows without a value, and return the slots of the others."""
    slots, positions, value_slots, index = window.slots, window.positions, window.value_slots, 0
    positions[value_count] = count
    for value_index in range(value_count + 1):
        position = positions[value_index]
        value_slots[value_index] = slots[unsigned(position)]
        if position != index:
            for null_index in range(index, position):
                null_counts[unsigned(slots[unsigned(null_index)])] += 1
        index = position + 1
    return value_slots


@kernel
def _accumulate_groups(
    table: BlockTable,
    selections: Selections,
    first_slots: Words,
    key_fields: Words,
    digits: Words,
    functions: Words,
    row_counts: Words,
    accumulators: Words,
    word_buffer: Words,
    index_buffer: Indices,
) -> bool:
    """Return False if a value column has integers beyond 64 bits.

    The table has the keys, then a column for each bit set of accumulators in functions. A key's
    fields are its minimum, its stride and the position in digits of its next dictionary.
    """
    key_count, column_count = len(key_fields) // 3, table.entries.shape[1]
    size, stride = _ACCUMULATOR_COUNT * len(row_counts), _BUFFER_SIZE
    words, indices = borrow_array(word_buffer), borrow_array(index_buffer)
    rows, slots, scratch = indices[:stride], words[:stride], words[3 * stride :]
    window = _Window(
        rows,
        slots,
        words[stride:],
        indices[2 * stride :],
        words[2 * stride :],
        indices[stride:],
        scratch,
    )
    ranks = allocate_words(column_count)
    for extent in range(len(table.entries)):
        bitmap, row_count = get_bitmap(selections, extent), selections.row_counts[extent]
        exceptions = [read_exceptions(get_block(table, extent, c)) for c in range(column_count)]
        for column in range(key_count, column_count):
            block = get_block(table, extent, column)
            if functions[column - key_count] and not (_is_float(block) or _fits_int64(block)):
                return False
        fill_elements(ranks, 0)
        for index in range(min(row_count, _WINDOW_SIZE)):
            rows[index] = index
        for start in range(0, row_count, _WINDOW_SIZE):
            count = min(row_count - start, _WINDOW_SIZE)
            first_word, stop_word = start >> 6, (start + count + 63) >> 6
            if selections.offsets[extent] != ALL_ROWS:
                count = write_set_bits(bitmap[first_word:stop_word], rows, scratch)
            copy_elements(first_slots[:count], slots)
            for column in range(column_count):
                block, rank = get_block(table, extent, column), ranks[column]
                if 0 < block[NULL_COUNT] < row_count:
                    ranks[column] += count_bitmap_bits(get_validity(block)[first_word:stop_word])
                if count == 0:
                    continue
                value_count = _locate_values(block, window, start, count, rank)
                if column < key_count:
                    keys, fields = _unpack_window(block, window, start, value_count), 3 * column
                    codes = digits[key_fields[fields + 2] :]
                    _add_digits(
                        block, window, keys, codes, key_fields[fields], key_fields[fields + 1]
                    )
                    continue
                mask, value_slots = functions[column - key_count], slots
                totals = accumulators[(column - key_count) * size :][:size]
                if value_count < count:
                    value_slots = _remove_null_slots(window, count, value_count, totals)
                values = _unpack_window(block, window, start, value_count if mask else 0)
                if block[KIND] == SCALED_FLOAT:
                    unscale_floats(block, values, exceptions[column])
                if _is_float(block):
                    _accumulate_floats(block, values, value_slots, mask, totals)
                else:
                    _accumulate_integers(block, values, value_slots, mask, totals)
            for index in range(count):
                row_counts[unsigned(slots[index])] += 1
        for column in range(key_count):
            block = get_block(table, extent, column)
            if block[KIND] == STRING:
                key_fields[3 * column + 2] += get_stream(block, PREFIX_OFFSETS)[COUNT] - 1
    return True


def _find_domain(table: BlockTable, column: int, max_count: int) -> KeyDomain | None:
    count, minimum, text_bytes = _find_key_range(table, column)
    if not 0 <= count <= max_count:
        return None
    entry_count = count if text_bytes else 0
    offsets, digits = np.zeros(entry_count + 1, np.int64), np.empty(entry_count, np.int64)
    text = np.empty(text_bytes, np.uint8)
    if text_bytes:
        count = _merge_dictionaries(table, column, offsets, text, digits)
    return KeyDomain(count + 1, minimum, offsets, text, digits)


def aggregate_groups(
    table: BlockTable, selections: Selections, functions: Sequence[int], is_float: Sequence[bool]
) -> GroupTotals | None:
    """Aggregate the selected rows of verified blocks. None means that Arrow must do it.

    `table` has the keys, then the value columns. For each of those, `functions` has a bit for each
    of SUM, MIN and MAX that is required. Extremes skip NaN.
    """
    max_slot_count = min(
        max(int(count_selected_rows(selections).sum()), _MIN_SLOT_LIMIT),
        _MAX_ACCUMULATOR_WORDS // (_ACCUMULATOR_COUNT * len(functions) + 1),
    )
    domains, key_fields, slot_count, digit_offset = [], [], 1, 0
    for column in range(table.entries.shape[1] - len(functions)):
        domain = _find_domain(table, column, max_slot_count)
        if domain is None or slot_count * domain.digit_count > max_slot_count:
            return None
        domains.append(domain)
        key_fields += [domain.minimum, slot_count, digit_offset]
        slot_count *= domain.digit_count
        digit_offset += len(domain.digits)
    lane_count = _LANE_COUNT if slot_count <= _LANE_COUNT**2 else 1
    row_counts = np.zeros(lane_count * slot_count, np.int64)
    accumulators = np.zeros((len(functions), _ACCUMULATOR_COUNT, len(row_counts)), np.int64)
    for totals, mask, has_floats in zip(accumulators, functions, is_float, strict=True):
        if mask >> MIN:
            # As a float, INT64_MAX is a NaN.
            totals[MIN], totals[MAX] = INT64_MAX, INT64_MAX if has_floats else INT64_MIN
    if not _accumulate_groups(
        table,
        selections,
        (np.arange(_WINDOW_SIZE) & (lane_count - 1)) * slot_count,
        np.array(key_fields, np.int64),
        np.concatenate([domain.digits for domain in domains]),
        np.array(functions, np.int64),
        row_counts,
        accumulators.reshape(-1),
        np.empty(3 * _BUFFER_SIZE + SCRATCH_WORDS, np.int64),
        np.empty(3 * _BUFFER_SIZE, np.int32),
    ):
        return None
    slots = np.flatnonzero(row_counts)
    digits = np.unravel_index(
        slots % slot_count, [domain.digit_count for domain in domains], order="F"
    )
    return GroupTotals(domains, digits, row_counts[slots], accumulators.take(slots, axis=2))
