"""Kernels that build and decode string blocks.

Every string is a prefix from the block's dictionary followed by its own suffix. Dictionary
encoding (no suffixes) and plain strings (one empty prefix) are special cases, so blocks that made
different choices concatenate without conversion.
"""

from shardwire.encoding.bits import (
    PADDING_BYTES,
    allocate_padded,
    allocate_words,
    copy_elements,
    copy_padded,
    copy_span,
    get_bit_length,
    unsigned,
    view_bytes,
    view_unaligned,
    view_words,
)
from shardwire.encoding.jit import Bytes, Words, kernel, short_kernel, subroutine
from shardwire.encoding.layout import (
    HEADER_WORDS,
    NULL_COUNT,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    STRING,
    STRING_VALUE_BITS,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    TEXT_BYTES,
    VALUES,
    get_stream,
    write_header,
)
from shardwire.encoding.nulls import drop_nulls, get_bitmap, insert_nulls
from shardwire.encoding.prefixes import choose_prefixes
from shardwire.encoding.streams import (
    COUNT,
    clear_padding,
    count_stream_words,
    create_stream,
    get_data,
    read_stream,
    write_stream,
)

# Larger Arrow dictionaries lose their unused entries, since each block holds its own copy.
MAX_KEPT_DICTIONARY_BYTES = 128 * 1024
# Decoding copies this much of every prefix if any is long, which beats a branch on its length.
DECODE_PADDING_BYTES = 2 * PADDING_BYTES


@subroutine
def accumulate_lengths(lengths: Words) -> Words:
    """Return the len(lengths) + 1 offsets of consecutive spans."""
    offsets = allocate_words(len(lengths) + 1)
    offsets[0] = total = 0
    for index in range(len(lengths)):
        total += lengths[index]
        offsets[index + 1] = total
    return offsets


@subroutine
def copy_spans(text: Bytes, starts: Words, offsets: Words, output: Bytes) -> None:
    """Copy the span at starts[i] of text to [offsets[i], offsets[i + 1]) of output."""
    source, target = view_unaligned(text), view_unaligned(output)
    for index in range(len(starts)):
        position = offsets[index]
        copy_span(source, starts[index], target, position, offsets[index + 1] - position)


@subroutine
def concatenate_spans(text: Bytes, starts: Words, lengths: Words) -> tuple[Words, Bytes]:
    """Return the offsets and the padded text of the spans."""
    offsets = accumulate_lengths(lengths)
    output = allocate_padded(offsets[-1])
    copy_spans(text, starts, offsets, output)
    return offsets, output


@subroutine
def sum_prefix_lengths(codes: Words, prefix_offsets: Words) -> int:
    lengths = allocate_words(len(prefix_offsets) - 1)
    for code in range(len(lengths)):
        lengths[code] = prefix_offsets[code + 1] - prefix_offsets[code]
    total = 0
    for index in range(len(codes)):
        total += lengths[unsigned(codes[index])]
    return total


@subroutine
def build_string_block(
    validity: Words, codes: Words, prefix_offsets: Words, prefix_text: Bytes, suffix_offsets: Words
) -> Words:
    """Return a block whose SUFFIX_TEXT stream the caller must fill and clear the padding of."""
    prefix_bytes, suffix_bytes = prefix_offsets[-1], suffix_offsets[-1]
    block = allocate_words(
        HEADER_WORDS
        + count_stream_words(len(validity), 1)
        + count_stream_words(len(codes), get_bit_length(len(prefix_offsets)))
        + count_stream_words(len(prefix_offsets), get_bit_length(prefix_bytes))
        + count_stream_words(prefix_bytes, 8)
        + count_stream_words(len(suffix_offsets), get_bit_length(suffix_bytes))
        + count_stream_words(suffix_bytes, 8)
        + 3 * PADDING_BYTES // 8  # An integer stream has more padding if its width turns out as 8.
    )
    row_count = max(len(validity), len(codes))
    write_header(block, STRING, STRING_VALUE_BITS, row_count, row_count - len(codes))
    size = HEADER_WORDS
    for values in (validity, codes, prefix_offsets):
        size += write_stream(block[size:], values)[0]
    stream = create_stream(block[size:], prefix_bytes, 8, 0, 0)
    copy_elements(prefix_text[:prefix_bytes], get_data(stream))
    clear_padding(stream)
    size += len(stream)
    offsets_start = size
    size += write_stream(block[size:], suffix_offsets)[0]
    # A caller without suffixes passes a single offset, and a stream of zeros has no data.
    block[offsets_start + COUNT] = len(codes) + 1
    size += len(create_stream(block[size:], suffix_bytes, 8, 0, 0))
    block[TEXT_BYTES] = sum_prefix_lengths(codes, prefix_offsets) + suffix_bytes
    return block[:size]


@kernel
def split_strings(
    offsets: Words, text: Bytes, validity: Words
) -> tuple[Words, Words, Bytes, Words, Words]:
    """Return codes, prefix offsets, prefix text, and the suffixes' spans in the padded text."""
    starts, stops = drop_nulls(offsets[:-1], validity), drop_nulls(offsets[1:], validity)
    count = len(starts)
    codes, lengths = allocate_words(count), allocate_words(count)
    for index in range(count):
        lengths[index] = stops[index] - starts[index]
    prefix_starts, prefix_lengths = choose_prefixes(text, starts, lengths, codes)
    suffix_starts = allocate_words(count)
    for index in range(count):
        prefix_length = prefix_lengths[unsigned(codes[index])]
        suffix_starts[index] = starts[index] + prefix_length
        lengths[index] -= prefix_length
    prefix_offsets, prefix_text = concatenate_spans(text, prefix_starts, prefix_lengths)
    return codes, prefix_offsets, prefix_text, suffix_starts, lengths


@kernel
def encode_strings(
    validity: Words,
    codes: Words,
    prefix_offsets: Words,
    prefix_text: Bytes,
    suffix_starts: Words,
    suffix_lengths: Words,
    text: Bytes,
) -> Bytes:
    """Return the block of the given parts. The suffix arrays are empty if there are none."""
    suffix_offsets = accumulate_lengths(suffix_lengths)
    block = build_string_block(validity, codes, prefix_offsets, prefix_text, suffix_offsets)
    stream = get_stream(block, SUFFIX_TEXT)
    if stream[COUNT]:
        copy_spans(text, suffix_starts, suffix_offsets, get_data(stream))
    clear_padding(stream)
    return view_bytes(block)


@kernel
def decode_strings(block_bytes: Bytes, offsets: Words, text: Bytes) -> None:
    """Write the Arrow offsets of every row, and the text, which needs DECODE_PADDING_BYTES."""
    block, target = view_words(block_bytes), view_unaligned(text)
    codes = read_stream(get_stream(block, VALUES))
    prefix_offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
    prefix_text = allocate_padded(prefix_offsets[-1] + DECODE_PADDING_BYTES)
    copy_elements(get_data(get_stream(block, PREFIX_TEXT)), prefix_text)
    prefixes, min_length = view_unaligned(prefix_text), 0
    for code in range(len(prefix_offsets) - 1):
        length = prefix_offsets[code + 1] - prefix_offsets[code]
        min_length = max(min_length, min(length, DECODE_PADDING_BYTES))
    suffix_stream = get_stream(block, SUFFIX_TEXT)
    suffixes, has_suffixes = view_unaligned(get_data(suffix_stream)), suffix_stream[COUNT] > 0
    suffix_offsets = read_stream(get_stream(block, SUFFIX_OFFSETS)) if has_suffixes else codes
    offsets[0] = position = 0
    for index in range(len(codes)):
        start = prefix_offsets[unsigned(codes[index])]
        length = prefix_offsets[unsigned(codes[index] + 1)] - start
        copy_span(prefixes, start, target, position, max(length, min_length))
        position += length
        if has_suffixes:
            length = suffix_offsets[index + 1] - suffix_offsets[index]
            copy_span(suffixes, suffix_offsets[index], target, position, length)
            position += length
        offsets[index + 1] = position
    if block[NULL_COUNT]:
        insert_nulls(offsets[1:], len(codes), get_bitmap(block))


@short_kernel
def read_prefixes(block_bytes: Bytes) -> tuple[Words, Bytes]:
    """Return copies of the dictionary's offsets and text."""
    block = view_words(block_bytes)
    text = copy_padded(get_data(get_stream(block, PREFIX_TEXT)))
    return read_stream(get_stream(block, PREFIX_OFFSETS)), text
