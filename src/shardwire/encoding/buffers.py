"""The kernels that convert between Arrow buffers and blocks.

Each takes all columns of a batch, because threads lose more time in handing over the GIL for each
column than they spend in its kernel.
"""

from shardwire.encoding.bits import (
    PADDING_BYTES,
    allocate_words,
    copy_padded,
    view_bytes,
    view_words,
)
from shardwire.encoding.jit import BufferList, Bytes, Words, expanded_subroutine, kernel, subroutine
from shardwire.encoding.layout import ROW_COUNT, STRING, UNSIGNED
from shardwire.encoding.numbers import decode_numbers, encode_numbers
from shardwire.encoding.packing import pack_values, unpack_values
from shardwire.encoding.strings import decode_strings, encode_strings

# The validity bitmap, the values or offsets, and the text. Those that a column lacks are empty.
BUFFER_COUNT = 3


@subroutine
def _read_buffer(data: Bytes, value_bits: int, start: int, count: int, is_signed: bool) -> Words:
    """Return count values from index start of an unpadded buffer, as one word per limb."""
    data = data[start * value_bits >> 3 : ((start + count) * value_bits + 7) >> 3]
    if value_bits >= 64:
        return view_words(data)
    skipped_count = start * value_bits & 7
    values = allocate_words(skipped_count + count)
    unpack_values(copy_padded(data) if value_bits == 1 else data, value_bits, 0, 0, values)
    for index in range(count if is_signed else 0):
        values[index] = values[index] << (64 - value_bits) >> (64 - value_bits)
    return values[skipped_count:]


@subroutine
def read_column(
    buffers: BufferList, formats: Words, column: int, row_count: int
) -> tuple[Words, Words]:
    """Return a column's values or string offsets, and its validity, which is empty without nulls.

    formats has each column's kind, bits per value or offset, and first row in its buffers.
    """
    data = buffers[BUFFER_COUNT * column + 1]
    kind, value_bits, start = formats[3 * column], formats[3 * column + 1], formats[3 * column + 2]
    rows = _read_buffer(data, value_bits, start, row_count + (kind == STRING), kind != UNSIGNED)
    return rows, read_validity(buffers, formats, column, row_count)


@subroutine
def read_validity(buffers: BufferList, formats: Words, column: int, row_count: int) -> Words:
    bitmap, start = buffers[BUFFER_COUNT * column], formats[3 * column + 2]
    return _read_buffer(bitmap, 1, start, row_count if len(bitmap) else 0, False)


@expanded_subroutine
def _are_valid_offsets(offsets: Words, text_bytes: int) -> bool:
    is_valid = bool(offsets[0] >= 0 and offsets[-1] <= text_bytes)
    for index in range(len(offsets) - 1):
        is_valid &= offsets[index] <= offsets[index + 1]
    return is_valid


@kernel
def encode_columns(buffers: BufferList, formats: Words, row_count: int) -> tuple[Bytes, Words]:
    """Return one block per column, concatenated, and their byte offsets.

    The byte offsets end before the first column whose string offsets are invalid.
    """
    column_count = len(buffers) // BUFFER_COUNT
    # The output grows only for text. A number block reserves a word per value.
    row_bits = 64
    for column in range(column_count):
        row_bits += formats[3 * column + 1] + 1
    output, block_offsets = (
        allocate_words(row_count * row_bits >> 6),
        allocate_words(column_count + 1),
    )
    block_offsets[0] = size = 0
    for column in range(column_count):
        rows, validity = read_column(buffers, formats, column, row_count)
        kind, value_bits = formats[3 * column], formats[3 * column + 1]
        text = buffers[BUFFER_COUNT * column + 2]
        if kind != STRING:
            output, size = encode_numbers(output, size, rows, validity, kind, value_bits)
        elif _are_valid_offsets(rows, len(text)):
            is_padded = rows[-1] + PADDING_BYTES <= len(text)
            text = text[rows[0] :] if is_padded else copy_padded(text[rows[0] : rows[-1]])
            output, size = encode_strings(output, size, rows, text, validity)
        else:
            return view_bytes(output), block_offsets[: column + 1]
        block_offsets[column + 1] = 8 * size
    return view_bytes(output), block_offsets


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
            decode_numbers(block, value_bits, values)
        else:
            offsets = allocate_words(block[ROW_COUNT] + 1)
            decode_strings(block, offsets, output[text_position:])
            pack_values(offsets, value_bits, 0, 0, values)
