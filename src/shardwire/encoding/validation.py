"""Validation of blocks from the network. The other kernels are memory-safe on any that passes."""

from collections.abc import Sequence

import pyarrow as pa

from shardwire.encoding.arrow import validate_type
from shardwire.encoding.bits import (
    INT64_MAX,
    allocate_words,
    borrow_words,
    count_set_bits,
)
from shardwire.encoding.floats import MAX_EXPONENT
from shardwire.encoding.jit import (
    BufferList,
    Words,
    build_buffer_list,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    EXCEPTIONS,
    EXPONENT,
    FORMAT_VERSION,
    HEADER_WORDS,
    KIND,
    MAX_ROW_COUNT,
    NULL_COUNT,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    ROW_COUNT,
    SCALED_FLOAT,
    SIGNED,
    STRING,
    STRING_VALUE_BITS,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    TEXT_BYTES,
    UNSIGNED,
    VALIDITY,
    VALUE_BITS,
    VALUES,
    VERSION,
    Block,
    count_limbs,
    count_streams,
    get_row_count,
    get_stream,
    is_text_stream,
)
from shardwire.encoding.packing import TILE_SIZE
from shardwire.encoding.streams import (
    BASE,
    COUNT,
    STEP,
    STREAM_HEADER_WORDS,
    WIDTH,
    count_stream_words,
    is_valid_width,
    read_stream,
    read_tiles,
)
from shardwire.encoding.strings import measure_spans, sum_prefix_lengths
from shardwire.errors import CorruptDataError

_DEFECTS = (
    "",
    "its header has an invalid kind, value width, exponent, row count or null count",
    "its streams do not match its length or have nonzero padding",
    "its validity bitmap or value count does not match its null count",
    "its string offsets are out of order or do not span their text",
    "its dictionary codes are out of range or do not match its text size",
)
_NO_DEFECT, _BAD_HEADER, _BAD_STREAMS, _BAD_COUNTS, _BAD_OFFSETS, _BAD_CODES = range(len(_DEFECTS))


@subroutine
def has_valid_header(block: Words) -> bool:
    kind, value_bits = block[KIND], block[VALUE_BITS]
    # Each mask is the set of powers of two that the kind allows.
    if kind == SIGNED:
        allowed_bits = 8 | 16 | 32 | 64 | 128 | 256
    elif kind == UNSIGNED:
        allowed_bits = 1 | 8 | 16 | 32 | 64
    else:
        allowed_bits = STRING_VALUE_BITS if kind == STRING else 32 | 64
    return bool(
        SIGNED <= kind <= STRING
        and count_set_bits(value_bits) == 1
        and value_bits & allowed_bits != 0
        and 0 <= block[NULL_COUNT] <= block[ROW_COUNT] <= MAX_ROW_COUNT
        and 0 <= block[EXPONENT] <= (MAX_EXPONENT if kind == SCALED_FLOAT else 0)
        and (kind == STRING or block[TEXT_BYTES] == 0)
    )


@subroutine
def starts_with_stream(buffer: Words, is_text: bool) -> bool:
    """Return whether buffer starts with a valid stream header and has room for the stream."""
    if len(buffer) < STREAM_HEADER_WORDS:
        return False
    count, width = buffer[COUNT], buffer[WIDTH]
    return bool(
        0 <= count <= (8 * len(buffer) if is_text else MAX_ROW_COUNT + 1)
        and (width == 8 if is_text else is_valid_width(width))
        and count_stream_words(count, width) <= len(buffer)
    )


@subroutine
def _has_valid_streams(block: Words) -> bool:
    start = HEADER_WORDS
    padding = 0
    for stream_index in range(count_streams(block)):
        if not starts_with_stream(block[start:], is_text_stream(block, stream_index)):
            return False
        count, width = block[start + COUNT], block[start + WIDTH]
        last = start + STREAM_HEADER_WORDS + ((count * width) >> 6)
        start += count_stream_words(count, width)
        # Wire compression drops padding, so nonzero padding would fail every later checksum.
        padding |= block[last] >> ((count * width) & 63)
        for index in range(last + 1, start):
            padding |= block[index]
    return start == len(block) and padding == 0


@subroutine
def has_valid_bitmap(block: Words) -> bool:
    stream = get_stream(block, VALIDITY)
    if block[NULL_COUNT] == 0:
        return bool(stream[COUNT] == 0)
    value_count = 0
    for index in range(STREAM_HEADER_WORDS, len(stream)):
        value_count += count_set_bits(stream[index])
    return bool(
        stream[COUNT] == block[ROW_COUNT] == value_count + block[NULL_COUNT]
        and stream[WIDTH] == min(value_count, 1)
        and stream[BASE] == stream[STEP] == 0
    )


@subroutine
def are_valid_offsets(stream: Words, text_bytes: int) -> bool:
    """Return whether the values of stream ascend from 0 to text_bytes."""
    if stream[COUNT] == 0 or stream[WIDTH] | stream[BASE] | stream[STEP] == 0:
        return bool(stream[COUNT] > 0 and text_bytes == 0)
    tile = allocate_words(TILE_SIZE)
    previous, is_valid = 0, True
    for start in range(0, stream[COUNT], TILE_SIZE):
        offsets = read_tiles(stream, start, tile)
        is_valid &= previous <= offsets[0] if start else offsets[0] == 0
        for index in range(len(offsets) - 1):
            is_valid &= offsets[index] <= offsets[index + 1]
        previous = offsets[-1]
    return is_valid and previous == text_bytes


@expanded_subroutine
def _are_valid_codes(stream: Words, prefix_lengths: Words, prefix_bytes: int) -> bool:
    """Return whether the values of stream select prefixes with prefix_bytes in total."""
    tile, total = allocate_words(TILE_SIZE), 0
    for start in range(0, stream[COUNT], TILE_SIZE):
        tile_bytes = sum_prefix_lengths(read_tiles(stream, start, tile), prefix_lengths)
        if tile_bytes < 0:
            return False
        total += tile_bytes
    return total == prefix_bytes


@expanded_subroutine
def _find_defect(block: Words) -> int:
    if not has_valid_header(block):
        return _BAD_HEADER
    if not _has_valid_streams(block):
        return _BAD_STREAMS
    if not has_valid_bitmap(block):
        return _BAD_COUNTS
    value_count = block[ROW_COUNT] - block[NULL_COUNT]
    for limb in range(count_limbs(block[VALUE_BITS])):
        if get_stream(block, VALUES + limb)[COUNT] != value_count:
            return _BAD_COUNTS
    if block[KIND] == SCALED_FLOAT and get_stream(block, EXCEPTIONS)[COUNT] > value_count:
        return _BAD_COUNTS
    if block[KIND] != STRING:
        return _NO_DEFECT

    prefix_offsets = get_stream(block, PREFIX_OFFSETS)
    stream, suffix_bytes = get_stream(block, SUFFIX_OFFSETS), get_stream(block, SUFFIX_TEXT)[COUNT]
    if (
        stream[COUNT] != value_count + 1
        or not are_valid_offsets(prefix_offsets, get_stream(block, PREFIX_TEXT)[COUNT])
        or not are_valid_offsets(stream, suffix_bytes)
    ):
        return _BAD_OFFSETS
    lengths = measure_spans(read_stream(prefix_offsets))
    if not _are_valid_codes(get_stream(block, VALUES), lengths, block[TEXT_BYTES] - suffix_bytes):
        return _BAD_CODES
    return _NO_DEFECT


@kernel
def _find_first_defect(blocks: BufferList, row_count: int) -> tuple[int, int]:
    for index in range(len(blocks)):
        block = borrow_words(blocks, index)
        if (
            len(block) < HEADER_WORDS
            or block[VERSION] != FORMAT_VERSION
            or block[ROW_COUNT] != row_count
        ):
            return index, _BAD_HEADER
        defect = _BAD_STREAMS if len(blocks[index]) & 7 else _find_defect(block)
        if defect != _NO_DEFECT:
            return index, defect
    return 0, _NO_DEFECT


def validate_blocks(blocks: Sequence[Block], row_count: int) -> None:
    """Raise CorruptDataError unless every block is well-formed and has row_count rows.

    Raises VersionMismatchError for a block in another format version.
    """
    index, defect = _find_first_defect(build_buffer_list(blocks), min(row_count, INT64_MAX))
    if defect != _NO_DEFECT:
        if (actual := get_row_count(blocks[index])) != row_count:
            raise CorruptDataError(f"block {index} has {actual} rows, expected {row_count}")
        raise CorruptDataError(
            f"block {index} of {len(blocks[index])} bytes is malformed: {_DEFECTS[defect]}"
        )


def validate_block(block: Block, row_count: int, data_type: pa.DataType | None = None) -> None:
    """Like validate_blocks, and check that block decodes as data_type, if that is given."""
    validate_blocks([block], row_count)
    if data_type is not None:
        validate_type(block, data_type)
