"""The kernel that restores blocks from untrusted records. It never leaves its buffers."""

from shardwire.encoding.bits import (
    PADDING_BYTES,
    allocate_padded,
    allocate_words,
    copy_elements,
    copy_padded,
    signed,
    unsigned,
)
from shardwire.encoding.jit import (
    Bytes,
    Words,
    borrow_array,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    HEADER_WORDS,
    ROW_COUNT,
    VALIDITY,
    VALUES,
    count_streams,
    get_stream,
    is_text_stream,
)
from shardwire.encoding.nulls import drop_nulls
from shardwire.encoding.packing import pack_values, unpack_values
from shardwire.encoding.streams import (
    BASE,
    COUNT,
    STEP,
    STREAM_HEADER_WORDS,
    WIDTH,
    clear_padding,
    count_data_bytes,
    get_data,
    read_stream,
)
from shardwire.encoding.tables import SIZE, BlockTable, borrow_argument, get_block
from shardwire.encoding.validation import (
    are_valid_offsets,
    has_valid_bitmap,
    has_valid_header,
    starts_with_stream,
)
from shardwire.encoding.wire.binning import read_values
from shardwire.encoding.wire.entropy import read_symbols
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
from shardwire.encoding.wire.tokens import decode_tokens
from shardwire.encoding.wire.transforms import (
    assign_groups,
    decode_by_key,
    decode_repeats,
    measure_planes,
    transpose_text,
)
from shardwire.encoding.wire.varint import FAILED, read_bounded, read_varint, read_varints


@expanded_subroutine
def _read_frame(frames: Bytes, start: int, stream: Words) -> int:
    """Read from the contents of all frames. Returns the next position, which may exceed them."""
    width = get_frame_width(stream[WIDTH])
    stop: int = start + ((stream[COUNT] * width + 7) >> 3)
    if width == stream[WIDTH]:
        copy_elements(frames[start:stop], get_data(stream))
    elif stop <= len(frames):
        fields = allocate_words(stream[COUNT])
        unpack_values(copy_padded(frames[start:stop]), width, 0, 0, fields)
        pack_values(fields, stream[WIDTH], 0, 0, get_data(stream))
    return stop


@subroutine
def _read_bytes(payload: Bytes, position: int, data: Bytes) -> int:
    symbols = allocate_symbols(min(len(data), SEGMENT_BYTES))
    for start in range(0, len(data), SEGMENT_BYTES):
        segment = symbols[: len(data) - start]
        position = read_symbols(payload, position, segment, 256)
        copy_elements(segment, data[start:])
    return position


@expanded_subroutine
def _read_strided(payload: Bytes, start: int, data: Bytes) -> int:
    buffer, position = allocate_padded(SEGMENT_BYTES), start
    for offset in range(0, len(data), STRIDE_BYTES * SEGMENT_BYTES):
        segment = data[offset : offset + STRIDE_BYTES * SEGMENT_BYTES]
        for first in range(STRIDE_BYTES):
            plane = buffer[: (len(segment) - first + STRIDE_BYTES - 1) // STRIDE_BYTES]
            if position >= len(payload):
                return FAILED
            if payload[position] == RAW:
                copy_elements(payload[position + 1 : position + 1 + len(plane)], plane)
                position += 1 + len(plane)
            else:
                position = _read_bytes(payload, position + 1, plane)
            for index in range(len(plane)):
                segment[unsigned(first + STRIDE_BYTES * index)] = plane[index]
    return position


@expanded_subroutine
def _read_planes(payload: Bytes, position: int, offsets: Words, text: Bytes) -> int:
    bounds, planes = measure_planes(offsets), allocate_padded(offsets[-1])
    for plane in range(len(bounds) - 1):
        position = _read_bytes(payload, position, planes[bounds[plane] : bounds[plane + 1]])
    transpose_text(text, planes, offsets, bounds, False)
    return position


@expanded_subroutine
def _read_tokens(payload: Bytes, position: int, offsets: Words, text: Bytes) -> int:
    # Each token has at least one byte of text, and adds at most a space to it in the vocabulary.
    vocabulary_bytes, position = read_bounded(payload, position, 0, 2 * offsets[-1])
    token_count, position = read_bounded(payload, position, 0, offsets[-1])
    vocabulary, references = (
        allocate_padded(vocabulary_bytes)[:vocabulary_bytes],
        allocate_words(token_count),
    )
    position = read_values(payload, _read_bytes(payload, position, vocabulary), references)
    if position == FAILED or not decode_tokens(references, vocabulary, offsets, text):
        return FAILED
    return position


@expanded_subroutine
def _read_strings(payload: Bytes, position: int, block: Words, stream_index: int, mode: int) -> int:
    """Read a text stream whose record depends on the preceding offsets."""
    if not is_text_stream(block, stream_index):
        return FAILED
    stream, offset_stream = get_stream(block, stream_index), get_stream(block, stream_index - 1)
    if stream[COUNT] > MAX_CODED_TEXT_BYTES or not are_valid_offsets(offset_stream, stream[COUNT]):
        return FAILED
    offsets = read_stream(offset_stream)
    if mode == PLANES:
        return _read_planes(payload, position, offsets, get_data(stream))
    return _read_tokens(payload, position, offsets, get_data(stream))


@expanded_subroutine
def _read_integers(
    payload: Bytes, position: int, stream: Words, mode: int, groups: Words, group_count: int
) -> int:
    values = allocate_words(stream[COUNT])
    factor, position = read_varint(payload, position)
    remainder, position = read_varint(payload, position)
    head_count = 0
    if mode != BINNED:
        head_count, position = read_bounded(payload, position, 0, len(values))
    heads = values[:head_count] if mode == KEYED else allocate_words(head_count)
    if mode != BINNED:
        position = read_values(payload, position, heads)
    position = read_values(payload, position, values[head_count if mode == KEYED else 0 :])
    if position == FAILED or (mode == REPEATS and not decode_repeats(values, heads)):
        return FAILED
    if mode == KEYED:
        if len(groups) != len(values):
            return FAILED
        values = decode_by_key(values, head_count, groups, group_count)
    for index in range(len(values) if factor != 1 else 0):
        values[index] = values[index] * factor + remainder
    pack_values(values, stream[WIDTH], stream[BASE], stream[STEP], get_data(stream))
    return position


@expanded_subroutine
def _read_extent(
    payload: Bytes,
    start_position: int,
    frames: Bytes,
    frame_start: int,
    table: BlockTable,
    extent: int,
) -> tuple[int, int]:
    """Return the next positions in payload and in frames, or FAILED and the malformed column."""
    position, frame_position, group_count = start_position, frame_start, 0
    key_column, key_groups = -1, allocate_words(0)
    for column in range(table.entries.shape[1]):
        block = get_block(table, extent, column)
        position = read_varints(payload, position, block[:HEADER_WORDS])
        if len(block) < HEADER_WORDS or not has_valid_header(block):
            return FAILED, column
        size = HEADER_WORDS
        for stream_index in range(count_streams(block)):
            position = read_varints(payload, position, block[size : size + STREAM_HEADER_WORDS])
            is_text = is_text_stream(block, stream_index)
            if position >= len(payload) or not starts_with_stream(block[size:], is_text):
                return FAILED, column
            stream, mode = get_stream(block, stream_index), signed(payload[position])
            position += 1
            # This keeps the work proportional to the size of the blocks.
            if mode > STRIDED or (mode != RAW and stream[WIDTH] == 0):
                return FAILED, column
            groups = key_groups
            if mode == KEYED:
                key, position = read_bounded(payload, position, 0, column - 1)
                if position == FAILED or stream_index != VALUES or not has_valid_bitmap(block):
                    return FAILED, column
                if key != key_column:
                    key_values = read_stream(get_stream(get_block(table, extent, key), VALUES))
                    key_groups, distinct = assign_groups(key_values)
                    key_column, group_count = key, len(distinct)
                if len(key_groups) != block[ROW_COUNT]:
                    return FAILED, column
                groups = drop_nulls(key_groups, read_stream(get_stream(block, VALIDITY)))

            if mode == RAW:
                start, position = position, position + count_data_bytes(stream)
                copy_elements(payload[start:position], get_data(stream))
            elif mode == FRAME:
                frame_position = _read_frame(frames, frame_position, stream)
                if frame_position > len(frames):
                    return FAILED, column
            elif mode == BYTES:
                position = _read_bytes(
                    payload, position, get_data(stream)[: count_data_bytes(stream)]
                )
            elif mode == STRIDED:
                position = _read_strided(
                    payload, position, get_data(stream)[: count_data_bytes(stream)]
                )
            elif mode <= TOKENS:
                position = _read_strings(payload, position, block, stream_index, mode)
            else:
                position = _read_integers(payload, position, stream, mode, groups, group_count)
            if position > len(payload):
                return FAILED, column
            clear_padding(stream)
            size += len(stream)
        if 8 * size != table.entries[extent, column, SIZE]:
            return FAILED, column
    return position, frame_position


@kernel
def read_records(records: Bytes, frames: Bytes, table: BlockTable) -> int:
    """Fill the blocks. Returns -1, or the index of the block at which the input is malformed."""
    table = borrow_argument(table)
    payload = borrow_array(records)[: max(len(records) - PADDING_BYTES, 0)]
    extent_count, column_count, _ = table.entries.shape
    position = frame_position = 0
    for extent in range(extent_count):
        position, frame_position = _read_extent(
            payload, position, frames, frame_position, table, extent
        )
        if position == FAILED:
            return int(extent * column_count + frame_position)
    is_complete = position == len(payload) and frame_position == len(frames)
    return -1 if is_complete else int(extent_count * column_count)
