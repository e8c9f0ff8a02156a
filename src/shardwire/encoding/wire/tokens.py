"""Natural-language text as a vocabulary and references to it.

A token ends at a space or at the end of its string. The vocabulary is the distinct tokens, each
followed by a space. A reference costs less than an LZ77 match, which needs a length and a distance.
"""

from shardwire.encoding.bits import allocate_words, copy_span, unsigned, view_unaligned
from shardwire.encoding.jit import Bytes, Words, expanded_subroutine, subroutine
from shardwire.encoding.prefixes import intern_spans
from shardwire.encoding.strings import concatenate_spans

_SPACE = 0x20
_MIN_MEAN_TOKEN_BYTES = 3
_MAX_MEAN_TOKEN_BYTES = 16


@subroutine
def _count_spaces(text: Bytes) -> int:
    count = 0
    for index in range(len(text)):
        count += text[index] == _SPACE
    return count


@subroutine
def _split_tokens(text: Bytes, offsets: Words, max_count: int) -> Words:
    """Return the offsets of the tokens, which include their spaces."""
    bounds = allocate_words(max_count + 2)
    bounds[0], count = 0, 1
    for index in range(len(offsets) - 1):
        start, stop = offsets[index], offsets[index + 1]
        for position in range(start + 1, stop):
            bounds[unsigned(count)] = position
            count += text[unsigned(position - 1)] == _SPACE
        bounds[unsigned(count)] = stop
        count += start < stop
    return bounds[:count]


@expanded_subroutine
def encode_tokens(text: Bytes, offsets: Words) -> tuple[Words, Bytes]:
    """Return each token's number, in order of first appearance, and the vocabulary.

    text must be followed by padding. The vocabulary is empty unless text has repeated words.
    """
    space_count = _count_spaces(text)
    max_count = space_count + len(offsets)
    if not _MIN_MEAN_TOKEN_BYTES * max_count <= len(text) <= _MAX_MEAN_TOKEN_BYTES * space_count:
        return offsets[:0], text[:0]
    bounds = _split_tokens(text, offsets, max_count)
    numbers, lengths = allocate_words(len(bounds) - 1), allocate_words(len(bounds) - 1)
    for index in range(len(lengths)):
        stop = bounds[index + 1]
        lengths[index] = stop - bounds[index] - (text[unsigned(stop - 1)] == _SPACE)
    starts, sizes = intern_spans(text, bounds[:-1], lengths, len(numbers) * 2 // 3, numbers)
    for entry in range(len(sizes)):
        sizes[entry] += 1
    entry_offsets, vocabulary = concatenate_spans(text, starts, sizes)
    for entry in range(len(sizes)):
        vocabulary[entry_offsets[entry + 1] - 1] = _SPACE
    return numbers, vocabulary[: entry_offsets[-1]]


@subroutine
def decode_tokens(references: Words, vocabulary: Bytes, offsets: Words, text: Bytes) -> bool:
    """Fill the padded text from a padded vocabulary and the encode_repeats of the token numbers.

    Returns whether the references are in range and match the strings' valid offsets.
    """
    whole_span = allocate_words(2)
    whole_span[0], whole_span[1] = 0, len(vocabulary)
    entry_offsets = _split_tokens(vocabulary, whole_span, _count_spaces(vocabulary) + 1)
    source, target = view_unaligned(vocabulary), view_unaligned(text)
    token = new_count = 0
    for index in range(len(offsets) - 1):
        position, stop = offsets[index], offsets[index + 1]
        while position < stop:
            if token == len(references):
                return False
            reference = references[unsigned(token)]
            new_count += reference == 0
            entry = unsigned(reference + new_count * (reference == 0) - 1)
            if entry >= unsigned(len(entry_offsets) - 1):
                return False
            start = entry_offsets[entry]
            # The last token of a string may lose its space.
            length = min(entry_offsets[entry + unsigned(1)] - start, stop - position)
            copy_span(source, start, target, position, length)
            token, position = token + 1, position + length
    return token == len(references)
