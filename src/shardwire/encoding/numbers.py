"""Kernels that build, decode and filter blocks of fixed-width values."""

from shardwire.encoding.bits import (
    PADDING_BYTES,
    allocate_padded,
    allocate_words,
    copy_elements,
    subtract_wrapping,
    unsigned,
    view_bytes,
    view_words,
)
from shardwire.encoding.floats import (
    choose_exponent,
    rebase_exceptions,
    scale_floats,
    unscale_floats,
    write_float_statistics,
)
from shardwire.encoding.jit import Bytes, Words, kernel, subroutine
from shardwire.encoding.layout import (
    EXCEPTION_BASE,
    EXCEPTIONS,
    EXPONENT,
    FLAGS,
    FLOAT,
    HAS_RANGE,
    HEADER_WORDS,
    KIND,
    MAXIMUM,
    MINIMUM,
    NULL_COUNT,
    ROW_COUNT,
    SCALED_FLOAT,
    UNSIGNED,
    VALUE_BITS,
    VALUES,
    count_limbs,
    get_stream,
    write_header,
)
from shardwire.encoding.nulls import drop_nulls, get_bitmap, insert_nulls
from shardwire.encoding.packing import TILE_SIZE, pack_values, unpack_values
from shardwire.encoding.streams import (
    BASE,
    COUNT,
    STEP,
    WIDTH,
    count_stream_words,
    get_data,
    read_stream,
    write_stream,
)


@subroutine
def build_number_block(header: Words, validity: Words, values: Words, exceptions: Words) -> Words:
    """Return a block with statistics. values has one run per limb."""
    kind, limb_count = header[KIND], count_limbs(header[VALUE_BITS])
    value_count = len(values) // limb_count
    block = allocate_words(
        HEADER_WORDS
        + count_stream_words(len(validity), 1)
        + limb_count * count_stream_words(value_count + PADDING_BYTES, 64)
        + count_stream_words(len(exceptions) + PADDING_BYTES, 64)
    )
    copy_elements(header, block)
    if kind == SCALED_FLOAT:
        block[EXCEPTION_BASE] = rebase_exceptions(values)
    size = HEADER_WORDS + write_stream(block[HEADER_WORDS:], validity)[0]
    for limb in range(limb_count):
        limbs = values[limb * value_count : (limb + 1) * value_count]
        word_count, minimum, maximum = write_stream(block[size:], limbs)
        size += word_count
        if limb == 0 and value_count:
            if kind == UNSIGNED and minimum < 0 <= maximum:
                minimum, maximum = 0, -1  # Values on both sides of 2**63: the whole uint64 range.
            block[FLAGS], block[MINIMUM], block[MAXIMUM] = HAS_RANGE, minimum, maximum
        elif minimum != 0 or maximum != 0:
            block[FLAGS] = 0
    if kind == SCALED_FLOAT:
        size += write_stream(block[size:], exceptions)[0]
        # Scaling preserves order, so only the extremes and the exceptions affect statistics.
        values = allocate_words(len(exceptions) + 2)
        values[0] = block[MINIMUM]
        values[1] = max(block[MINIMUM], block[EXCEPTION_BASE] - 1)
        unscale_floats(block, values[:2], exceptions)
        copy_elements(exceptions, values[2:])
    if value_count and (kind == FLOAT) | (kind == SCALED_FLOAT):
        write_float_statistics(block, values)
    trimmed = allocate_words(size)
    copy_elements(block[:size], trimmed)
    return trimmed


@kernel
def encode_numbers(rows: Words, validity: Words, kind: int, value_bits: int) -> Bytes:
    """Return the block of rows, which has one word per row and limb."""
    limb_count = count_limbs(value_bits)
    row_count = len(rows) // limb_count
    if limb_count == 1:
        values = drop_nulls(rows, validity)
    else:
        values, limbs, count = allocate_words(len(rows)), allocate_words(row_count), 0
        for limb in range(limb_count):
            # Without the sign extension, the upper limbs of small decimals are all zero.
            for row in range(row_count):
                sign = rows[row * limb_count] >> 63 if limb else 0
                limbs[row] = rows[row * limb_count + limb] ^ sign
            valid_limbs = drop_nulls(limbs, validity)
            copy_elements(valid_limbs, values[count:])
            count += len(valid_limbs)
        values = values[:count]
    header, exceptions = allocate_words(HEADER_WORDS), values[:0]
    write_header(header, kind, value_bits, row_count, row_count - len(values) // limb_count)
    exponent = choose_exponent(values, value_bits) if kind == FLOAT else -1
    if exponent >= 0:
        scaled, unscalable = scale_floats(values, exponent, value_bits)
        if 4 * len(unscalable) <= len(values):
            header[KIND], header[EXPONENT] = SCALED_FLOAT, exponent
            values, exceptions = scaled, unscalable
    return view_bytes(build_number_block(header, validity, values, exceptions))


@kernel
def decode_numbers(block_bytes: Bytes, value_bits: int, output: Bytes) -> None:
    """Write the Arrow value buffer, or a string block's codes, to the padded output."""
    block, output_words = view_words(block_bytes), view_words(output)
    row_count, limb_count = block[ROW_COUNT], count_limbs(value_bits)
    rows = output_words[:row_count] if value_bits == 64 else allocate_words(row_count)
    values = rows[: row_count - block[NULL_COUNT]]
    for limb in range(limb_count):
        stream = get_stream(block, VALUES + limb)
        unpack_values(get_data(stream), stream[WIDTH], stream[BASE], stream[STEP], values)
        if block[KIND] == SCALED_FLOAT:
            unscale_floats(block, values, read_stream(get_stream(block, EXCEPTIONS)))
        if block[NULL_COUNT]:
            insert_nulls(rows, len(values), get_bitmap(block))
        if limb_count > 1:
            for row in range(row_count):
                sign = output_words[row * limb_count] >> 63 if limb else 0
                output_words[row * limb_count + limb] = rows[row] ^ sign
        elif value_bits < 64:
            pack_values(rows, value_bits, 0, 0, output)


@kernel
def mark_rows_in_range(block_bytes: Bytes, low: int, span: int) -> Bytes:
    """Return a bitmap of the non-null rows whose value - low is at most span, both unsigned."""
    block = view_words(block_bytes)
    stream, row_count = get_stream(block, VALUES), block[ROW_COUNT]
    data, count, width, step = get_data(stream), stream[COUNT], stream[WIDTH], stream[STEP]
    output = allocate_padded((row_count + 7) >> 3)
    # Without nulls, one tile at a time stays in the L1 cache.
    rows = allocate_words(row_count if block[NULL_COUNT] else TILE_SIZE)
    for start in range(0, count, TILE_SIZE):
        values = rows[start if block[NULL_COUNT] else 0 :][: min(count - start, TILE_SIZE)]
        base = subtract_wrapping(stream[BASE] + step * start, low)
        unpack_values(data[start * width >> 3 :], width, base, step, values)
        for index in range(len(values)):
            values[index] = unsigned(values[index]) <= unsigned(span)
        pack_values(values, 1, 0, 0, output[start >> 3 :])
    if block[NULL_COUNT]:
        bitmap, words = get_bitmap(block), view_words(output)
        insert_nulls(rows, count, bitmap)
        pack_values(rows, 1, 0, 0, output)
        for index in range((row_count + 63) >> 6 if count else 0):
            words[index] &= bitmap[index]
    return output[: (row_count + 7) >> 3]
