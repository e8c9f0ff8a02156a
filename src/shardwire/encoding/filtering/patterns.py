"""Automata that read a string in parts: LIKE patterns, and comparisons with a bound.

The state after a dictionary entry serves every value that starts with it.

A pattern runs as a bit-parallel NFA (shift-and), in which bit i of the state is set if the first i
steps match the bytes read so far. A comparison's state is one more than the number of equal bytes.
"""

from collections.abc import Sequence

import numpy as np

from shardwire.encoding.bits import (
    measure_common_prefix,
    signed,
    unsigned,
    view_bytes,
    view_unaligned,
)
from shardwire.encoding.filtering.sections import pack_text
from shardwire.encoding.jit import Bytes, Words, inline_subroutine

# States that no further byte changes.
REJECTED, ACCEPTED = 0, -1
# The text between `%` wildcards, as characters or bytes, with None for a `_` wildcard.
Segments = Sequence[Sequence[bytes | None]]
MAX_STATE_BITS = 63

# The fields of an automaton.
INITIAL_STATE, _IS_BOUND, _FINAL_BITS, _ABSORBING_BITS, _MIN_ACCEPTED_BYTE, _STEPS = range(6)
_LOOPS = _STEPS + 256
_BOUND_LENGTH, _BOUND_TEXT = 2, 3
_IS_CONTINUATION_BYTE = np.arange(256) >> 6 == 2


def count_state_bits(segments: Segments) -> int:
    return 1 + sum(1 if text is None else len(text) for segment in segments for text in segment)


def build_pattern(alternatives: Sequence[Segments], ignores_case: bool = False) -> Words:
    """Return the automaton that accepts any of the patterns. They must fit in MAX_STATE_BITS.

    ignores_case folds ASCII only, and accepts a string at any other byte that it has to read.
    """
    automaton = np.zeros(_LOOPS + 256, np.int64)
    steps, loops = automaton[_STEPS:_LOOPS], automaton[_LOOPS:]
    bit = 1
    for segments in alternatives:
        automaton[INITIAL_STATE] |= bit
        for index, segment in enumerate(segments):
            loops |= bit if index else 0
            for text in segment:
                if text is None:
                    bit <<= 1
                    steps[~_IS_CONTINUATION_BYTE] |= bit
                    loops[_IS_CONTINUATION_BYTE] |= bit
                    continue
                for variants in zip(text, text.swapcase() if ignores_case else text, strict=True):
                    bit <<= 1
                    steps[list(variants)] |= bit
        automaton[_FINAL_BITS] |= bit
        bit <<= 1
    automaton[_ABSORBING_BITS] = automaton[_FINAL_BITS] & loops[0]
    automaton[_MIN_ACCEPTED_BYTE] = 128 if ignores_case else 256
    return automaton


def build_upper_bound(bound: bytes) -> Words:
    """Return the automaton that accepts the strings that sort before bound."""
    return np.concatenate([np.array([1, True, len(bound)], np.int64), pack_text(bound)])


@inline_subroutine
def advance_state(automaton: Words, state: int, text: Bytes, start: int, stop: int) -> int:
    """Read [start, stop) of the padded text. state is neither ACCEPTED nor REJECTED."""
    if automaton[_IS_BOUND]:
        bound, remaining = view_bytes(automaton[_BOUND_TEXT:]), automaton[_BOUND_LENGTH] - state + 1
        length = measure_common_prefix(
            view_unaligned(text),
            start,
            view_unaligned(bound),
            state - 1,
            min(stop - start, remaining),
        )
        if length == remaining:
            return REJECTED
        if length == stop - start:
            return state + length
        return ACCEPTED if text[start + length] < bound[state - 1 + length] else REJECTED
    absorbing_bits, min_accepted_byte = automaton[_ABSORBING_BITS], automaton[_MIN_ACCEPTED_BYTE]
    for position in range(start, stop):
        byte = signed(text[unsigned(position)])
        steps, loops = automaton[unsigned(_STEPS + byte)], automaton[unsigned(_LOOPS + byte)]
        state = ((state << 1) & steps) | (state & loops)
        if state & absorbing_bits or byte >= min_accepted_byte:
            return ACCEPTED
        if state == REJECTED:
            break
    return state


@inline_subroutine
def is_accepting(automaton: Words, state: int) -> bool:
    return bool(state & (-1 if automaton[_IS_BOUND] else automaton[_FINAL_BITS]))
