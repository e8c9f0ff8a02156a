"""Several arrays in one, so that a kernel takes a program of any shape as a single argument."""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from shardwire.encoding.bits import PADDING_BYTES
from shardwire.encoding.jit import Words, subroutine


def pack_sections(sections: Sequence[Words | Sequence[int]]) -> Words:
    offsets = list(accumulate(map(len, sections), initial=len(sections) + 1))
    return np.concatenate([np.asarray(section, np.int64) for section in (offsets, *sections)])


def pack_text(text: bytes | memoryview) -> Words:
    """Return text with the padding that unaligned loads need."""
    words = np.zeros((len(text) + 7 + PADDING_BYTES) // 8, np.int64)
    words.view(np.uint8)[: len(text)] = np.frombuffer(text, np.uint8)
    return words


@subroutine
def get_section(words: Words, index: int) -> Words:
    return words[words[index] : words[index + 1]]
