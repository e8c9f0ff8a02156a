"""The kernel that converts blocks to Arrow buffers.

It takes all columns of a batch, because threads lose more time in handing over the GIL for each
column than they spend in its kernel. Streams are read a tile at a time, which stays in the cache.
"""

from shardwire.encoding.bits import (
    PADDING_BYTES,
    allocate_padded,
    allocate_words,
    borrow_unaligned,
    copy_elements,
    copy_span,
    unsigned,
    view_words,
)
from shardwire.encoding.floats import unscale_floats
from shardwire.encoding.jit import BufferList, Bytes, Words, expanded_subroutine, kernel, subroutine
from shardwire.encoding.layout import (
    KIND,
    NULL_COUNT,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    ROW_COUNT,
    SCALED_FLOAT,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    VALUES,
    count_limbs,
    get_stream,
)
from shardwire.encoding.nulls import get_validity
from shardwire.encoding.numbers import read_exceptions
from shardwire.encoding.packing import TILE_SIZE, pack_values
from shardwire.encoding.streams import COUNT, get_data, read_stream, read_tiles

# Decoding copies this much of every prefix if any is long, which beats a branch on its length.
DECODE_PADDING_BYTES = 2 * PADDING_BYTES


@subroutine
def insert_nulls(rows: Words, value_count: int, bitmap: Words) -> None:
    row = len(rows)
    while value_count > 0:
        if not row & 7 and (bitmap[unsigned(row - 8 >> 6)] >> (row - 8 & 63)) & 255 == 255:
            row, value_count = row - 8, value_count - 8
            for offset in range(7, -1, -1):
                rows[unsigned(row + offset)] = rows[unsigned(value_count + offset)]
            continue
        stop = row - 1 & -8
        while row > stop:
            row -= 1
            rows[unsigned(row)] = rows[unsigned(max(value_count - 1, 0))] if value_count else 0
            value_count -= (bitmap[unsigned(row >> 6)] >> (row & 63)) & 1
    for index in range(row):
        rows[index] = 0


@expanded_subroutine
def _decode_numbers(block: Words, value_bits: int, output: Bytes) -> None:
    """Write the Arrow value buffer, or a string block's codes."""
    row_count, limb_count, words = block[ROW_COUNT], count_limbs(value_bits), view_words(output)
    # With nulls, tiles do not line up with rows.
    batch_size = row_count if block[NULL_COUNT] else TILE_SIZE
    buffer = allocate_words(0 if value_bits == 64 else batch_size)
    exceptions = read_exceptions(block)
    for limb in range(limb_count):
        stream = get_stream(block, VALUES + limb)
        for start in range(0, row_count, batch_size):
            target = words[start:] if value_bits == 64 else buffer
            rows, value_count = target[: min(batch_size, row_count - start)], 0
            for first in range(0, len(rows), TILE_SIZE):
                values = read_tiles(stream, start + first, rows[first : first + TILE_SIZE])
                if block[KIND] == SCALED_FLOAT:
                    unscale_floats(block, values, exceptions)
                value_count += len(values)
            if block[NULL_COUNT]:
                insert_nulls(rows, value_count, get_validity(block))
            if limb_count > 1:
                for row in range(start, start + len(rows)):
                    sign = words[row * limb_count] >> 63 if limb else 0
                    words[row * limb_count + limb] = rows[row - start] ^ sign
            elif value_bits < 64:
                pack_values(rows, value_bits, 0, 0, output[start * value_bits >> 3 :])


@subroutine
def _copy_prefixes(
    codes: Words, offsets: Words, text: Bytes, min_length: int, output: Bytes, position: int
) -> int:
    """Replace each code with the end of its copy in output, and return the last one."""
    source, target = borrow_unaligned(text), borrow_unaligned(output)
    if min_length <= PADDING_BYTES:
        for index in range(len(codes)):
            start = offsets[unsigned(codes[index])]
            stop = offsets[unsigned(codes[index] + 1)]
            copy_span(source, start, target, position, 0)
            codes[index] = position = position + stop - start
        return position
    for index in range(len(codes)):
        start = offsets[unsigned(codes[index])]
        length = offsets[unsigned(codes[index] + 1)] - start
        copy_span(source, start, target, position, max(length, min_length))
        codes[index] = position = position + length
    return position


@subroutine
def _copy_strings(
    codes: Words,
    offsets: Words,
    text: Bytes,
    min_length: int,
    output: Bytes,
    position: int,
    suffix_offsets: Words,
    suffix_text: Bytes,
) -> int:
    """Like _copy_prefixes, and append each row's suffix."""
    source, target = borrow_unaligned(text), borrow_unaligned(output)
    suffixes = borrow_unaligned(suffix_text)
    for index in range(len(codes)):
        start = offsets[unsigned(codes[index])]
        length = offsets[unsigned(codes[index] + 1)] - start
        copy_span(source, start, target, position, max(length, min_length))
        position += length
        start = suffix_offsets[unsigned(index)]
        length = suffix_offsets[unsigned(index + 1)] - start
        copy_span(suffixes, start, target, position, length)
        codes[index] = position = position + length
    return position


@expanded_subroutine
def _decode_strings(block: Words, offset_bits: int, output: Bytes, text: Bytes) -> None:
    """Write the Arrow offsets of every row to output."""
    prefix_offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
    prefixes = allocate_padded(prefix_offsets[-1] + DECODE_PADDING_BYTES)
    copy_elements(get_data(get_stream(block, PREFIX_TEXT)), prefixes)
    min_length = 0
    for code in range(len(prefix_offsets) - 1):
        length = prefix_offsets[code + 1] - prefix_offsets[code]
        min_length = max(min_length, min(length, DECODE_PADDING_BYTES))
    codes, suffixes = get_stream(block, VALUES), get_stream(block, SUFFIX_TEXT)
    suffix_stream, suffix_tiles = get_stream(block, SUFFIX_OFFSETS), allocate_words(2 * TILE_SIZE)
    has_nulls, value_count = block[NULL_COUNT] > 0, block[ROW_COUNT] - block[NULL_COUNT]
    ends = allocate_words(block[ROW_COUNT] if has_nulls else TILE_SIZE)
    view_words(output)[0] = position = 0
    output = output[offset_bits >> 3 :]
    read_tiles(suffix_stream, 0, suffix_tiles[TILE_SIZE:])
    for start in range(0, value_count, TILE_SIZE):
        tile = read_tiles(codes, start, ends[start * has_nulls :][:TILE_SIZE])
        if suffixes[COUNT]:
            # A row's suffix ends at the next offset, which may be in the next tile.
            copy_elements(suffix_tiles[TILE_SIZE:], suffix_tiles)
            read_tiles(suffix_stream, start + TILE_SIZE, suffix_tiles[TILE_SIZE:])
            position = _copy_strings(
                tile,
                prefix_offsets,
                prefixes,
                min_length,
                text,
                position,
                suffix_tiles,
                get_data(suffixes),
            )
        else:
            position = _copy_prefixes(tile, prefix_offsets, prefixes, min_length, text, position)
        if not has_nulls:
            pack_values(tile, offset_bits, 0, 0, output[start * offset_bits >> 3 :])
    if has_nulls:
        insert_nulls(ends, value_count, get_validity(block))
        pack_values(ends, offset_bits, 0, 0, output)


@kernel
def decode_columns(blocks: BufferList, layouts: Words, output: Bytes) -> None:
    """Write each block's Arrow buffers, apart from the validity bitmap, to output.

    layouts has each column's bits per value or offset, and the positions in output of its values
    and its text. Without text, the latter is -1 and a string block yields its codes. Every buffer
    needs DECODE_PADDING_BYTES.
    """
    for column in range(len(blocks)):
        block, value_bits = view_words(blocks[column]), layouts[3 * column]
        values, text_position = output[layouts[3 * column + 1] :], layouts[3 * column + 2]
        if text_position < 0:
            _decode_numbers(block, value_bits, values)
        else:
            _decode_strings(block, value_bits, values, output[text_position:])
