"""The kernel that chooses a mode for each stream of a chunk and writes its record."""

from typing import NamedTuple

import numpy as np

from shardwire.encoding.bits import (
    allocate_padded,
    allocate_words,
    copy_elements,
    fill_elements,
    get_bit_length,
    reserve_words,
    take_sample,
    unsigned,
    view_bytes,
)
from shardwire.encoding.jit import (
    Bytes,
    Words,
    Words2D,
    borrow_array,
    cached_subroutine,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    HEADER_WORDS,
    NULL_COUNT,
    ROW_COUNT,
    VALIDITY,
    VALUES,
    count_streams,
    get_stream,
    is_text_stream,
)
from shardwire.encoding.nulls import drop_nulls
from shardwire.encoding.packing import pack_values
from shardwire.encoding.streams import (
    BASE,
    COUNT,
    STEP,
    STREAM_HEADER_WORDS,
    WIDTH,
    count_data_bytes,
    get_data,
    read_stream,
)
from shardwire.encoding.tables import BlockTable, borrow_argument, get_block
from shardwire.encoding.wire.binning import estimate_bits, plan_values, write_values
from shardwire.encoding.wire.entropy import write_symbols
from shardwire.encoding.wire.modes import (
    BINNED,
    BYTES,
    FRAME,
    KEYED,
    MAX_CODED_TEXT_BYTES,
    PLANES,
    RAW,
    REPEATS,
    SEGMENT_BYTES,
    STRIDE_BYTES,
    STRIDED,
    TOKENS,
    get_frame_width,
)
from shardwire.encoding.wire.symbols import allocate_symbols
from shardwire.encoding.wire.tokens import encode_tokens
from shardwire.encoding.wire.transforms import (
    MAX_PLANE_COUNT,
    assign_groups,
    encode_by_key,
    encode_repeats,
    measure_planes,
    measure_repetition,
    remove_common_factor,
    transpose_text,
)
from shardwire.encoding.wire.varint import FAILED, write_varint, write_varints

_MIN_FRAME_BYTES = 128
_MIN_GROUPED_COUNT = 256
# Room for the frequency tables of a record that is then discarded for being too large.
_TABLE_BYTES = 1 << 17
_KEY_COUNT = 4
# Unless tokens save this share of the size of single bytes, the text is not natural language.
_MIN_TOKEN_GAIN = 0.1
_MIN_SEQUENCE_REPETITION = 0.1
# A smaller estimated gain per byte can be sampling noise.
_MIN_STRIDED_GAIN_BITS = 0.25


class Settings(NamedTuple):
    # The bits that a pass over a stream must save per value to be worth its CPU time.
    min_gain_bits: float
    # The bits per symbol that the faster entropy coder may add.
    max_loss_bits: float
    # How many leading values of a stream are searched for repeated sequences, or zero for none.
    match_window: int
    # The fraction of them that must repeat for the stream to be offered to zstd.
    min_repetition: float
    # Smaller streams are not worth their planning and tables.
    min_coded_bytes: int
    uses_planes: bool
    uses_keys: bool


class _Keys(NamedTuple):
    """The latest columns whose groups may predict later columns. Slot s has a run of groups."""

    columns: Words
    group_counts: Words
    groups: Words


@subroutine
def _write_raw(output: Bytes, position: int, data: Bytes) -> int:
    output[position] = RAW
    copy_elements(data, output[position + 1 :])
    return position + 1 + len(data)


@subroutine
def _write_bytes(output: Bytes, position: int, data: Bytes, settings: Settings) -> int:
    symbols = allocate_symbols(min(len(data), SEGMENT_BYTES))
    for start in range(0, len(data), SEGMENT_BYTES):
        segment = data[start : start + SEGMENT_BYTES]
        copy_elements(segment, symbols)
        position = write_symbols(
            output, position, symbols[: len(segment)], 256, settings.max_loss_bits
        )
    return position


@subroutine
def _take_strided(data: Bytes, first: int, buffer: Bytes) -> Bytes:
    """Return as much of data[first::STRIDE_BYTES] as fits in buffer."""
    plane = buffer[: (len(data) - first + STRIDE_BYTES - 1) // STRIDE_BYTES]
    for index in range(len(plane)):
        plane[index] = data[unsigned(first + STRIDE_BYTES * index)]
    return plane


@expanded_subroutine
def _write_strided_record(
    output: Bytes, start: int, data: Bytes, sample_count: int, max_bits: float, settings: Settings
) -> int:
    """Returns the end, or FAILED unless a byte is expected to take less than max_bits."""
    buffer = allocate_padded(len(data) // STRIDE_BYTES)
    coded_mask, total_bits = 0, 0.0
    for first in range(STRIDE_BYTES):
        sample = take_sample(_take_strided(data, first, buffer[:sample_count]), sample_count)
        bits = estimate_bits(sample, len(buffer), 0, 0, 256) / len(buffer)
        is_coded = 8 - bits >= max(settings.min_gain_bits, _MIN_STRIDED_GAIN_BITS)
        coded_mask |= is_coded << first
        total_bits += bits if is_coded else 8
    if total_bits >= STRIDE_BYTES * max_bits:
        return FAILED
    output[start], position = STRIDED, start + 1
    for offset in range(0, len(data), STRIDE_BYTES * SEGMENT_BYTES):
        for first in range(STRIDE_BYTES):
            plane = _take_strided(data[offset:], first, buffer[:SEGMENT_BYTES])
            if coded_mask >> first & 1:
                output[position] = BYTES
                position = _write_bytes(output, position + 1, plane, settings)
            else:
                position = _write_raw(output, position, plane)
    return position


@expanded_subroutine
def _write_token_record(
    output: Bytes, start: int, text: Bytes, offsets: Words, settings: Settings
) -> tuple[int, bool]:
    """Returns the end, FAILED if text has no repeated words, and whether to try zstd."""
    numbers, vocabulary = encode_tokens(text, offsets)
    if len(vocabulary) == 0:
        return FAILED, True
    references = encode_repeats(numbers)
    plan = plan_values(references, True)
    repetition = measure_repetition(
        numbers, plan.bit_count / len(numbers), 4 * settings.match_window
    )
    output[start] = TOKENS
    position = write_varint(output, start + 1, len(vocabulary))
    position = write_varint(output, position, len(references))
    position = _write_bytes(output, position, vocabulary, settings)
    position = write_values(output, position, references, plan, settings.max_loss_bits)
    return position, repetition > _MIN_SEQUENCE_REPETITION


@cached_subroutine
def _write_byte_record(
    output: Bytes, start: int, block: Words, stream_index: int, settings: Settings
) -> tuple[int, bool]:
    """Write text or a bitmap. Returns the end, FAILED if raw is better, and whether to try zstd."""
    stream = get_stream(block, stream_index)
    data = get_data(stream)[: count_data_bytes(stream)]
    if len(data) > MAX_CODED_TEXT_BYTES:
        return FAILED, True
    sample_count = 2048 if settings.match_window else 256
    bits_per_byte = estimate_bits(take_sample(data, sample_count), len(data), 0, 0, 256) / len(data)
    repetition = measure_repetition(data, bits_per_byte, 4 * settings.match_window)
    is_repetitive = repetition > settings.min_repetition
    is_text = is_text_stream(block, stream_index)
    has_offsets = is_text and (is_repetitive or settings.uses_planes)
    offsets = read_stream(get_stream(block, stream_index - 1)) if has_offsets else block[:0]
    if is_text and is_repetitive:
        end, repeats_phrases = _write_token_record(output, start, data, offsets, settings)
        if end - start < (1 - _MIN_TOKEN_GAIN) * bits_per_byte * len(data) / 8:
            return end, repeats_phrases
    if is_text and not is_repetitive:
        # Vectors have one even length. PLANES separates the bytes of short ones at least as well.
        offset_stream = get_stream(block, stream_index - 1)
        min_length = MAX_PLANE_COUNT if settings.uses_planes else 0
        if (
            offset_stream[WIDTH] == offset_stream[STEP] & 1 == 0
            and offset_stream[STEP] > min_length
        ):
            max_bits = min(bits_per_byte, 8.0) - _MIN_STRIDED_GAIN_BITS
            end = _write_strided_record(output, start, data, sample_count, max_bits, settings)
            if end != FAILED:
                return end, False
    # zstd has its own entropy stage, which makes this one redundant on clearly repetitive data.
    if 8 - bits_per_byte < settings.min_gain_bits or (
        is_repetitive and repetition > 0.25 and bits_per_byte > 2
    ):
        return FAILED, is_repetitive
    if is_text and settings.uses_planes:
        bounds, planes = measure_planes(offsets), allocate_padded(len(data))
        transpose_text(data, planes, offsets, bounds, True)
        output[start], position = PLANES, start + 1
        for plane in range(len(bounds) - 1):
            position = _write_bytes(
                output, position, planes[bounds[plane] : bounds[plane + 1]], settings
            )
        if 8 * (position - start) < bits_per_byte * len(data):
            return position, is_repetitive
    output[start] = BYTES
    return _write_bytes(output, start + 1, data, settings), is_repetitive


@subroutine
def _get_key_groups(keys: _Keys, slot: int) -> Words:
    row_count = len(keys.groups) // _KEY_COUNT
    return keys.groups[slot * row_count : (slot + 1) * row_count]


@expanded_subroutine
def _choose_key(keys: _Keys, values: Words, validity: Words, bits_per_value: float) -> int:
    """Return the slot of the key that best predicts the leading values, or -1."""
    best_slot, best_gain = -1, 0.5 * len(values)
    for slot in range(_KEY_COUNT):
        if keys.columns[slot] < 0:
            continue
        groups, group_count = _get_key_groups(keys, slot), keys.group_counts[slot]
        probe_count = max(len(groups) // 16, _MIN_GROUPED_COUNT)
        probe_groups = drop_nulls(groups[:probe_count], validity[:probe_count])
        residuals = encode_by_key(values[: len(probe_groups)], probe_groups, group_count)[1]
        residual_bits = plan_values(residuals, True).bit_count / max(len(residuals), 1)
        gain = (bits_per_value - residual_bits) * (len(values) - group_count)
        if residual_bits < bits_per_value and gain > best_gain:
            best_slot, best_gain = slot, gain
    return best_slot


@subroutine
def _add_key(keys: _Keys, column: int, groups: Words, group_count: int) -> None:
    oldest = 0
    for slot in range(_KEY_COUNT):
        if keys.columns[slot] < keys.columns[oldest]:
            oldest = slot
    keys.columns[oldest], keys.group_counts[oldest] = column, group_count
    copy_elements(groups, _get_key_groups(keys, oldest))


@expanded_subroutine
def _write_integer_record(
    output: Bytes,
    position: int,
    block: Words,
    stream_index: int,
    settings: Settings,
    column: int,
    keys: _Keys,
) -> tuple[int, bool]:
    """Write integers. Returns the end, FAILED if raw is better, and whether to try zstd."""
    stream = get_stream(block, stream_index)
    if stream[WIDTH] <= settings.min_gain_bits:
        return FAILED, False
    values, count = read_stream(stream), stream[COUNT]
    factor, remainder = remove_common_factor(values)
    pass_bits = settings.min_gain_bits * count
    # Every mode but BINNED writes a sequence of heads before its main sequence.
    mode, key_column, heads, main = BINNED, 0, values, values
    head_plan = main_plan = plan_values(values, settings.match_window > 0)
    bit_count = main_plan.bit_count
    bits_per_value = bit_count / count

    uses_keys = stream_index == VALUES and _KEY_COUNT * block[ROW_COUNT] == len(keys.groups)
    if uses_keys and count >= _MIN_GROUPED_COUNT and bits_per_value > 1:
        validity = read_stream(get_stream(block, VALIDITY))
        slot = _choose_key(keys, values, validity, bits_per_value)
        if slot >= 0:
            groups = drop_nulls(_get_key_groups(keys, slot), validity)
            first, second = encode_by_key(values, groups, keys.group_counts[slot])
            first_plan, second_plan = plan_values(first, True), plan_values(second, True)
            if first_plan.bit_count + second_plan.bit_count + pass_bits < bit_count:
                mode, key_column, heads, main = KEYED, keys.columns[slot], first, second
                head_plan, main_plan = first_plan, second_plan
                bit_count = first_plan.bit_count + second_plan.bit_count

    if (
        mode == BINNED
        and settings.match_window
        and count >= _MIN_GROUPED_COUNT
        and bits_per_value > 1
    ):
        probe = values[: max(count // 16, _MIN_GROUPED_COUNT)]
        probe_group_count = len(assign_groups(probe)[1])
        max_gain_bits = bits_per_value - get_bit_length(probe_group_count) + 1
        if probe_group_count < 0.98 * len(probe) and (
            uses_keys or max_gain_bits > 1 + 3 * settings.min_gain_bits
        ):
            groups, first = assign_groups(values)
            # The reader derives the same groups from the stored values.
            if uses_keys and block[NULL_COUNT] == 0 and factor == 1:
                _add_key(keys, column, groups, len(first))
            second = encode_repeats(groups)
            first_plan, second_plan = plan_values(first, True), plan_values(second, True)
            if first_plan.bit_count + second_plan.bit_count + pass_bits < bit_count:
                mode, heads, main = REPEATS, first, second
                head_plan, main_plan = first_plan, second_plan
                bit_count = first_plan.bit_count + second_plan.bit_count

    repetition = measure_repetition(values, bit_count / count, settings.match_window)
    is_repetitive = repetition > max(settings.min_repetition, _MIN_SEQUENCE_REPETITION)
    if bit_count + pass_bits > count * stream[WIDTH]:
        return FAILED, is_repetitive
    output[position] = mode
    position += 1
    if mode == KEYED:
        position = write_varint(output, position, key_column)
    position = write_varint(output, position, factor)
    position = write_varint(output, position, remainder)
    if mode != BINNED:
        position = write_varint(output, position, len(heads))
        position = write_values(output, position, heads, head_plan, settings.max_loss_bits)
    return write_values(output, position, main, main_plan, settings.max_loss_bits), is_repetitive


@expanded_subroutine
def _append_frame_input(stream: Words, inputs: Words, size: int) -> tuple[Words, int]:
    """Append after size bytes of inputs. Returns inputs or a longer copy, and the new size."""
    width = get_frame_width(stream[WIDTH])
    byte_count = (stream[COUNT] * width + 7) >> 3
    grown = reserve_words(inputs, (size + 7) >> 3, (byte_count >> 3) + 2)
    if width == stream[WIDTH]:
        copy_elements(get_data(stream)[:byte_count], view_bytes(grown)[size:])
    else:
        pack_values(
            read_stream(stream), width, stream[BASE], stream[STEP], view_bytes(grown)[size:]
        )
    return grown, size + byte_count


@expanded_subroutine
def _bound_records(table: BlockTable) -> tuple[int, int]:
    """Return the most bytes that writing the records touches, and their number."""
    capacity = stream_count = max_record_bytes = 0
    for extent in range(table.entries.shape[0]):
        for column in range(table.entries.shape[1]):
            block = get_block(table, extent, column)
            # A header word takes at most 10 bytes as a varint.
            capacity += 10 * len(block)
            stream_count += count_streams(block)
            for stream_index in range(count_streams(block)):
                count = get_stream(block, stream_index)[COUNT]
                bytes_per_value = 2 if is_text_stream(block, stream_index) else 16
                max_record_bytes = max(max_record_bytes, count * bytes_per_value)
    return capacity + max_record_bytes + _TABLE_BYTES, stream_count


@kernel
def write_records(
    table: BlockTable, settings: Settings, position: int
) -> tuple[Bytes, int, Words2D, Bytes]:
    """Return a buffer with the records from position, their end, candidates and frame inputs.

    A candidate is a record that zstd may replace: its start, its end, and the end of its input.
    """
    extent_count, column_count, _ = table.entries.shape
    capacity, stream_count = _bound_records(table)
    buffer, inputs = allocate_padded(position + capacity), allocate_words(0)
    table, output = borrow_argument(table), borrow_array(buffer)
    candidates = np.empty((stream_count, 3), np.int64)
    candidate_count = input_size = 0
    for extent in range(extent_count if column_count else 0):
        key_row_count = get_block(table, extent, 0)[ROW_COUNT] if settings.uses_keys else 0
        keys = _Keys(
            allocate_words(_KEY_COUNT),
            allocate_words(_KEY_COUNT),
            allocate_words(_KEY_COUNT * key_row_count),
        )
        fill_elements(keys.columns, -1)
        for column in range(column_count):
            block = get_block(table, extent, column)
            position = write_varints(output, position, block[:HEADER_WORDS])
            for stream_index in range(count_streams(block)):
                stream = get_stream(block, stream_index)
                start = write_varints(output, position, stream[:STREAM_HEADER_WORDS])
                if count_data_bytes(stream) < settings.min_coded_bytes:
                    position, is_repetitive = FAILED, False
                elif stream[WIDTH] == 1 or is_text_stream(block, stream_index):
                    position, is_repetitive = _write_byte_record(
                        output, start, block, stream_index, settings
                    )
                else:
                    position, is_repetitive = _write_integer_record(
                        output, start, block, stream_index, settings, column, keys
                    )
                if position - start > count_data_bytes(stream):
                    position = _write_raw(
                        output, start, get_data(stream)[: count_data_bytes(stream)]
                    )
                if is_repetitive and position - start >= _MIN_FRAME_BYTES:
                    inputs, input_size = _append_frame_input(stream, inputs, input_size)
                    candidate = candidates[candidate_count]
                    candidate[0], candidate[1], candidate[2] = start, position, input_size
                    candidate_count += 1
    return buffer, position, candidates[:candidate_count], view_bytes(inputs)


@kernel
def replace_records(records: Bytes, candidates: Words2D) -> int:
    """Replace one or more candidates with FRAME records, in place. Returns the new end."""
    size: int = candidates[0, 0]
    for index in range(len(candidates)):
        stop = candidates[index + 1, 0] if index + 1 < len(candidates) else len(records)
        records[size] = FRAME
        copy_elements(records[candidates[index, 1] : stop], records[size + 1 :])
        size += 1 + stop - candidates[index, 1]
    return size
