"""Checks that a string block holds UTF-8, without expanding its shared prefixes."""

from shardwire.encoding.bits import allocate_words, unsigned, view_words
from shardwire.encoding.jit import Bytes, kernel, subroutine
from shardwire.encoding.layout import (
    FLAGS,
    KEEPS_DICTIONARY,
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    VALUES,
    get_stream,
)
from shardwire.encoding.streams import get_data, read_stream

# Any other state packs the count of missing continuation bytes, and the bounds of the next one.
_COMPLETE = 0
_INVALID = -1


@subroutine
def _advance_state(state: int, text: Bytes, start: int, stop: int) -> int:
    for index in range(start, stop):
        byte = int(text[unsigned(index)])
        if state == _INVALID:
            break
        if state != _COMPLETE:
            missing_count = (state >> 16) - 1
            if not (state >> 8) & 0xFF <= byte <= state & 0xFF:
                return _INVALID
            state = missing_count << 16 | 0x80BF if missing_count else _COMPLETE
        elif byte < 0x80:
            continue
        elif not 0xC2 <= byte <= 0xF4:
            return _INVALID
        # The narrower bounds exclude overlong forms, surrogates and code points above U+10FFFF.
        elif byte >= 0xF0:
            state = 0x3_90BF if byte == 0xF0 else 0x3_808F if byte == 0xF4 else 0x3_80BF
        elif byte >= 0xE0:
            state = 0x2_A0BF if byte == 0xE0 else 0x2_809F if byte == 0xED else 0x2_80BF
        else:
            state = 0x1_80BF
    return state


@subroutine
def _is_ascii(text: Bytes) -> bool:
    """text is a whole number of words."""
    words, bits = view_words(text), 0
    for index in range(len(words)):
        bits |= words[index]
    return bits & ~0x7F7F7F7F7F7F7F7F == 0


@kernel
def is_valid_utf8(block_bytes: Bytes) -> bool:
    """The block must have passed validation. A kept dictionary's unused values count too."""
    block = view_words(block_bytes)
    prefixes = get_data(get_stream(block, PREFIX_TEXT))
    suffixes = get_data(get_stream(block, SUFFIX_TEXT))
    if _is_ascii(prefixes) and _is_ascii(suffixes):
        return True
    # A prefix can end inside a character, which each of its suffixes completes.
    offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
    states = allocate_words(len(offsets) - 1)
    for code in range(len(states)):
        states[code] = _advance_state(_COMPLETE, prefixes, offsets[code], offsets[code + 1])
        if states[code] != _COMPLETE and block[FLAGS] & KEEPS_DICTIONARY:
            return False
    codes = read_stream(get_stream(block, VALUES))
    offsets = read_stream(get_stream(block, SUFFIX_OFFSETS))
    for index in range(len(codes)):
        state = states[unsigned(codes[index])]
        if _advance_state(state, suffixes, offsets[index], offsets[index + 1]) != _COMPLETE:
            return False
    return True
