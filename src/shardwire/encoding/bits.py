"""Bit-level primitives. Arithmetic is on int64 and wraps around.

Computed indices are cast to unsigned, which removes Numba's negative-index branch.
"""

from typing import Any

import numpy as np
from numpy.lib.stride_tricks import as_strided

from shardwire.encoding.jit import (
    Bytes,
    Words,
    borrow_as,
    inline_subroutine,
    subroutine,
)

# Typed as Any because kernels make no distinction between NumPy and Python integers.
unsigned: Any = np.uint64
signed: Any = np.int64

INT64_MIN = -(2**63)
INT64_MAX = 2**63 - 1
# The widest field that one unaligned 8-byte load covers at any bit offset.
MAX_PACKED_WIDTH = 56
# copy_span reads and writes up to this many bytes past the end of a span.
PADDING_BYTES = 32
LINE_WORDS = 8
# 2**64 divided by the golden ratio, as an int64.
HASH_MULTIPLIER = 0x9E3779B97F4A7C15 - 2**64
# A sequential read of this many words takes about as long as one cache miss among many.
_MAX_PREFETCHED_WORDS_PER_ACCESS = 32


@subroutine
def allocate_words(count: int) -> Words:
    return np.empty(count, np.int64)


@subroutine
def reserve_words(buffer: Words, size: int, count: int) -> Words:
    """Return buffer, or a longer copy of its first size words, with room for count more."""
    if size + count <= len(buffer):
        return buffer
    grown = allocate_words(2 * size + count)
    copy_elements(buffer[:size], grown)
    return grown


@inline_subroutine
def split_words(buffer: Any, count: int) -> tuple[Any, Any]:
    return buffer[:count], buffer[count:]


@subroutine
def align_words(buffer: Words) -> Words:
    """Skip fewer than LINE_WORDS words, so that no vector access spans two cache lines."""
    return buffer[-(signed(buffer.ctypes.data) >> 3) & (LINE_WORDS - 1) :]


@subroutine
def view_words(data: Bytes) -> Words:
    return data[: len(data) & -8].view(np.int64)


@subroutine
def view_bytes(words: Words) -> Bytes:
    return words.view(np.uint8)


@subroutine
def allocate_padded(byte_count: int) -> Bytes:
    return view_bytes(allocate_words((byte_count + 7 + PADDING_BYTES) >> 3))


@inline_subroutine
def view_unaligned(data: Bytes) -> Words:
    """Return a view whose element i is the little-endian word that starts at byte i."""
    return as_strided(data[:0].view(np.int64), (len(data),), (1,))


@inline_subroutine
def borrow_unaligned(data: Any) -> Words:
    """Like view_unaligned, with the conditions of borrow_array."""
    return as_strided(borrow_as(data, np.int64), (data.nbytes,), (1,))


@subroutine
def copy_elements(source: Any, target: Any) -> None:
    # Slice assignment is several times slower in Numba, both to compile and to run.
    for index in range(len(source)):
        target[index] = source[index]


@subroutine
def fill_elements(target: Any, value: int) -> None:
    for index in range(len(target)):
        target[index] = value


@subroutine
def copy_padded(data: Bytes) -> Bytes:
    padded = allocate_padded(len(data))
    copy_elements(data, padded)
    return padded


@inline_subroutine
def copy_step(source: Words, start: int, target: Words, position: int) -> None:
    """Copy PADDING_BYTES between unaligned views."""
    first, second = source[unsigned(start)], source[unsigned(start + 8)]
    third, fourth = source[unsigned(start + 16)], source[unsigned(start + 24)]
    target[unsigned(position)], target[unsigned(position + 8)] = first, second
    target[unsigned(position + 16)], target[unsigned(position + 24)] = third, fourth


@subroutine
def copy_span(source: Words, start: int, target: Words, position: int, length: int) -> None:
    """Copy length bytes between unaligned views, in steps of PADDING_BYTES."""
    # The first step is separate, so that a short span skips the checks of the vectorized loop.
    copy_step(source, start, target, position)
    for offset in range(PADDING_BYTES, length, PADDING_BYTES):
        copy_step(source, start + offset, target, position + offset)


@inline_subroutine
def measure_common_prefix(
    left: Words, left_start: int, right: Words, right_start: int, limit: int
) -> int:
    """Return how many bytes, up to limit, are equal in two unaligned views."""
    length = 0
    while length < limit:
        difference = left[unsigned(left_start + length)] ^ right[unsigned(right_start + length)]
        if difference & make_mask(8 * (limit - length)):
            return length + (count_trailing_zeros(difference) >> 3)
        length += 8
    return limit


@inline_subroutine
def compare_spans(left: Words, left_start: int, right: Words, right_start: int, length: int) -> int:
    """Return the difference of the first unequal bytes, or 0 if length bytes are equal."""
    common = measure_common_prefix(left, left_start, right, right_start, length)
    if common == length:
        return 0
    left_byte: int = left[unsigned(left_start + common)] & 0xFF
    right_byte: int = right[unsigned(right_start + common)] & 0xFF
    return left_byte - right_byte


@subroutine
def prefetch_words(words: Words, access_count: int) -> int:
    """Load words into the cache, if that is faster than access_count scattered cache misses.

    The caller must store the result, or LLVM removes the loads.
    """
    combined = 0
    if len(words) <= _MAX_PREFETCHED_WORDS_PER_ACCESS * access_count:
        for index in range(len(words)):
            combined |= words[index]
    return combined


@subroutine
def shift_right(value: int, bit_count: int) -> int:
    """Shift logically, by 0 to 63 bits."""
    shifted: int = signed(unsigned(value) >> unsigned(bit_count))
    return shifted


@subroutine
def make_mask(width: int) -> int:
    return -1 if width >= 64 else (1 << width) - 1


@subroutine
def count_set_bits(word: int) -> int:
    # LLVM compiles this idiom to one instruction.
    word -= shift_right(word, 1) & 0x5555555555555555
    word = (word & 0x3333333333333333) + (shift_right(word, 2) & 0x3333333333333333)
    word = (word + shift_right(word, 4)) & 0x0F0F0F0F0F0F0F0F
    return shift_right(word * 0x0101010101010101, 56)


@subroutine
def count_trailing_zeros(word: int) -> int:
    return count_set_bits(~word & subtract_wrapping(word, 1))


@subroutine
def get_bit_length(value: int) -> int:
    """Return the number of bits in value, read as unsigned."""
    length = 0
    while value != 0:
        value = shift_right(value, 1)
        length += 1
    return length


@subroutine
def get_range_width(minimum: int, maximum: int) -> int:
    # Unsigned, because LLVM may assume that a signed subtraction does not overflow.
    return get_bit_length(signed(unsigned(maximum) - unsigned(minimum)))


@subroutine
def add_wrapping(left: int, right: int) -> int:
    total: int = signed(unsigned(left) + unsigned(right))
    return total


@subroutine
def subtract_wrapping(left: int, right: int) -> int:
    difference: int = signed(unsigned(left) - unsigned(right))
    return difference


@subroutine
def find_range(values: Words, step: int) -> tuple[int, int]:
    """Return the minimum and maximum of values[i] - step * i, or zeros if values is empty."""
    first = values[0] if len(values) else 0
    # Residuals are compared relative to the first value, so that small ones never wrap around.
    trend = origin = first if step else 0
    minimum = maximum = subtract_wrapping(first, origin)
    for index in range(0 if step else len(values)):
        minimum, maximum = min(minimum, values[index]), max(maximum, values[index])
    for index in range(len(values) if step else 0):
        residual = subtract_wrapping(values[index], trend)
        trend += step
        minimum = min(minimum, residual)
        maximum = max(maximum, residual)
    return add_wrapping(minimum, origin), add_wrapping(maximum, origin)


@subroutine
def get_sample_index(position: int, stride: int) -> int:
    """Return a pseudo-random index in the position-th stride, so periodic data cannot alias."""
    return position * stride + ((shift_right(position * HASH_MULTIPLIER, 40) * stride) >> 24)


@subroutine
def take_sample(values: Any, sample_size: int) -> Words:
    sample = allocate_words(min(sample_size, len(values)))
    stride = len(values) // max(len(sample), 1)
    for position in range(len(sample)):
        sample[position] = values[get_sample_index(position, stride)]
    return sample
