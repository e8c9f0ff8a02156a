"""The kernel that concatenates selected rows of several blocks without decoding them.

In every function, sources holds one column's block from each piece, and piece p selects
indices[bounds[p] : bounds[p + 1]]. A block is appended to the first size words of output.
"""

import numpy as np

from shardwire.encoding.bits import (
    allocate_padded,
    allocate_words,
    borrow_words,
    copy_elements,
    copy_span,
    fill_elements,
    unsigned,
    view_bytes,
    view_unaligned,
)
from shardwire.encoding.floats import EXCEPTION_MARKER, append_exception
from shardwire.encoding.jit import (
    BufferList,
    Bytes,
    Indices,
    Words,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    EXCEPTION_BASE,
    EXCEPTIONS,
    EXPONENT,
    FLAGS,
    HEADER_WORDS,
    KEEPS_DICTIONARY,
    KIND,
    NULL_COUNT,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    ROW_COUNT,
    SCALED_FLOAT,
    STRING,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    VALUE_BITS,
    VALUES,
    count_limbs,
    get_stream,
    write_header,
)
from shardwire.encoding.nulls import locate_values
from shardwire.encoding.numbers import build_number_block
from shardwire.encoding.prefixes import intern_spans
from shardwire.encoding.streams import (
    COUNT,
    clear_padding,
    get_data,
    read_stream,
    take_spans,
    take_values,
)
from shardwire.encoding.strings import (
    MAX_KEPT_DICTIONARY_BYTES,
    build_string_block,
    concatenate_spans,
    copy_spans,
)

# The blocks of all columns, and the index of this column's first block.
_Sources = tuple[BufferList, int]


@subroutine
def _get_source(sources: _Sources, piece: int) -> Words:
    return borrow_words(sources[0], sources[1] + piece)


@expanded_subroutine
def _gather_numbers(
    sources: _Sources,
    indices: Indices,
    bounds: Words,
    header: Words,
    validity: Words,
    output: Words,
    size: int,
) -> tuple[Words, int]:
    value_count, limb_count = bounds[-1], count_limbs(header[VALUE_BITS])
    values = allocate_words(value_count * limb_count)
    exceptions = allocate_words(value_count if header[KIND] == SCALED_FLOAT else 0)
    exception_count = 0
    for piece in range(len(bounds) - 1):
        block, start, stop = _get_source(sources, piece), bounds[piece], bounds[piece + 1]
        if start == stop:
            continue
        for limb in range(limb_count):
            stream = get_stream(block, VALUES + limb)
            take_values(stream, indices[start:stop], values[limb * value_count + start :])
        if block[KIND] != SCALED_FLOAT:
            continue
        source_exceptions, base = read_stream(get_stream(block, EXCEPTIONS)), block[EXCEPTION_BASE]
        for index in range(start, stop if len(source_exceptions) else start):
            number = unsigned(values[unsigned(index)] - base)
            if number < unsigned(len(source_exceptions)):
                bits = source_exceptions[number]
                exception_count = append_exception(exceptions, exception_count, bits)
                values[index] = EXCEPTION_MARKER + exception_count - 1
    return build_number_block(output, size, header, validity, values, exceptions[:exception_count])


@subroutine
def _have_equal_dictionaries(left: Words, right: Words) -> bool:
    difference = 0
    for stream_index in range(PREFIX_OFFSETS, PREFIX_TEXT + 1):
        left_stream, right_stream = get_stream(left, stream_index), get_stream(right, stream_index)
        # Streams of different lengths already differ in their headers.
        for index in range(min(len(left_stream), len(right_stream))):
            difference |= left_stream[index] ^ right_stream[index]
    return difference == 0


@expanded_subroutine
def _merge_dictionaries(sources: _Sources, bounds: Words, codes: Words) -> tuple[Words, Bytes, int]:
    """Renumber codes for one dictionary of the entries in use. Returns offsets, text and flags."""
    piece_count = len(bounds) - 1
    # A piece's entries are numbered from its base. Runs of equal dictionaries share one.
    bases = allocate_words(piece_count)
    entry_count = text_bytes = base = 0
    flags = KEEPS_DICTIONARY
    for piece in range(piece_count):
        block = _get_source(sources, piece)
        flags &= block[FLAGS]
        if piece == 0 or not _have_equal_dictionaries(block, _get_source(sources, piece - 1)):
            base = entry_count
            entry_count += get_stream(block, PREFIX_OFFSETS)[COUNT]
            text_bytes += get_stream(block, PREFIX_TEXT)[COUNT]
        bases[piece] = base

    is_used = allocate_words(entry_count)
    fill_elements(is_used, 1 if flags else 0)
    for piece in range(piece_count):
        piece_base = bases[piece]
        for index in range(bounds[piece], bounds[piece + 1]):
            is_used[unsigned(piece_base + codes[unsigned(index)])] = 1

    text, new_codes = allocate_padded(text_bytes), allocate_words(entry_count)
    starts, lengths = allocate_words(entry_count), allocate_words(entry_count)
    target = view_unaligned(text)
    count = position = 0
    for piece in range(piece_count):
        if piece and bases[piece] == bases[piece - 1]:
            continue
        block, piece_base = _get_source(sources, piece), bases[piece]
        offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
        source = view_unaligned(get_data(get_stream(block, PREFIX_TEXT)))
        is_used[piece_base + len(offsets) - 1] = 0  # The last offset starts no entry.
        for entry in range(len(offsets) - 1):
            if is_used[piece_base + entry]:
                length = offsets[entry + 1] - offsets[entry]
                copy_span(source, offsets[entry], target, position, length)
                new_codes[piece_base + entry], starts[count], lengths[count] = (
                    count,
                    position,
                    length,
                )
                count += 1
                position += length

    starts[count] = position
    offsets = starts[: count + 1]
    if base > 0:
        unique_codes = allocate_words(count)
        starts, lengths = intern_spans(text, starts[:count], lengths[:count], count, unique_codes)
        offsets, text = concatenate_spans(text, starts, lengths)
        for entry in range(entry_count):
            if is_used[entry]:
                new_codes[entry] = unique_codes[new_codes[entry]]
    if base > 0 or count < entry_count - 1:
        for piece in range(piece_count):
            piece_base = bases[piece]
            for index in range(bounds[piece], bounds[piece + 1]):
                codes[unsigned(index)] = new_codes[unsigned(piece_base + codes[unsigned(index)])]
    return offsets, text, flags if offsets[-1] <= MAX_KEPT_DICTIONARY_BYTES else 0


@expanded_subroutine
def _gather_strings(
    sources: _Sources, indices: Indices, bounds: Words, validity: Words, output: Words, size: int
) -> tuple[Words, int]:
    piece_count, value_count = len(bounds) - 1, bounds[-1]
    suffix_count = 0
    for piece in range(piece_count):
        if get_stream(_get_source(sources, piece), SUFFIX_TEXT)[COUNT]:
            suffix_count = value_count
    codes, starts = allocate_words(value_count), allocate_words(suffix_count)
    offsets = allocate_words(suffix_count + 1)
    for piece in range(piece_count):
        source, start = _get_source(sources, piece), bounds[piece]
        selected = indices[start : bounds[piece + 1]]
        take_values(get_stream(source, VALUES), selected, codes[start:])
        if suffix_count:
            stream = get_stream(source, SUFFIX_OFFSETS)
            take_spans(stream, selected, starts[start:], offsets[start + 1 :])
    offsets[0] = position = 0
    for index in range(suffix_count):
        position += offsets[index + 1] - starts[index]
        offsets[index + 1] = position

    prefix_offsets, prefix_text, flags = _merge_dictionaries(sources, bounds, codes)
    grown, end = build_string_block(
        output, size, validity, codes, prefix_offsets, prefix_text, offsets
    )
    block = grown[size:]
    block[FLAGS] = flags
    stream = get_stream(block, SUFFIX_TEXT)
    for piece in range(piece_count if suffix_count else 0):
        text = get_data(get_stream(_get_source(sources, piece), SUFFIX_TEXT))
        start, stop = bounds[piece], bounds[piece + 1]
        copy_spans(text, starts[start:stop], offsets[start:], get_data(stream))
    clear_padding(stream)
    return grown, end


@subroutine
def _find_common_format(sources: _Sources, bounds: Words, header: Words) -> bool:
    """Copy the header of a piece that contributes values. Returns whether all such agree."""
    copy_elements(_get_source(sources, 0)[:HEADER_WORDS], header)
    is_common = True
    for piece in range(len(bounds) - 1):
        block = _get_source(sources, piece)
        is_common &= (block[KIND] == STRING) == (header[KIND] == STRING)
        if bounds[piece] == bounds[piece + 1]:
            continue
        if bounds[piece] == 0:
            copy_elements(block[:HEADER_WORDS], header)
        for field in (KIND, VALUE_BITS, EXPONENT):
            is_common &= block[field] == header[field]
    return is_common


@subroutine
def _estimate_output_words(blocks: BufferList, bounds: Words) -> int:
    """Return a capacity with which the output rarely has to grow."""
    word_count = 0
    for index in range(len(blocks)):
        block, piece = borrow_words(blocks, index), index % (len(bounds) - 1)
        word_count += len(block) * (bounds[piece + 1] - bounds[piece]) // max(block[ROW_COUNT], 1)
    # A number block reserves a word per value before its width is known.
    return int(word_count * 3 // 2 + bounds[-1])


@kernel
def gather_columns(blocks: BufferList, rows: Indices, row_bounds: Words) -> tuple[Bytes, Words]:
    """Return one block per column, concatenated, and their byte offsets.

    blocks is ordered by column, then by piece. A column whose pieces have different number formats
    gets an empty block.
    """
    piece_count, row_count = len(row_bounds) - 1, len(rows)
    row_validity, header = allocate_words(row_count), allocate_words(HEADER_WORDS)
    value_indices, value_bounds = np.empty(row_count, np.int32), allocate_words(piece_count + 1)
    output = allocate_words(_estimate_output_words(blocks, row_bounds))
    block_offsets = allocate_words(len(blocks) // piece_count + 1)
    value_bounds[0] = block_offsets[0] = size = 0
    for first in range(0, len(blocks), piece_count):
        sources = (blocks, first)
        indices, bounds = rows, row_bounds
        null_count = 0
        for piece in range(piece_count):
            null_count += _get_source(sources, piece)[NULL_COUNT]
        if null_count:
            indices, bounds = value_indices, value_bounds
            for piece in range(piece_count):
                start, stop = row_bounds[piece], row_bounds[piece + 1]
                bounds[piece + 1] = bounds[piece] + locate_values(
                    _get_source(sources, piece),
                    rows[start:stop],
                    row_validity[start:],
                    indices[bounds[piece] :],
                )
        validity = row_validity[: row_count if bounds[-1] < row_count else 0]
        is_common = _find_common_format(sources, bounds, header)
        if is_common and header[KIND] == STRING:
            output, size = _gather_strings(sources, indices, bounds, validity, output, size)
        elif is_common:
            exponent = header[EXPONENT]
            write_header(
                header, header[KIND], header[VALUE_BITS], row_count, row_count - bounds[-1]
            )
            header[EXPONENT] = exponent
            output, size = _gather_numbers(sources, indices, bounds, header, validity, output, size)
        block_offsets[first // piece_count + 1] = 8 * size
    return view_bytes(output[:size]), block_offsets
