"""Tests on a row's index in its version. They read no block."""

from shardwire.encoding.bits import make_mask, shift_right, signed
from shardwire.encoding.filtering.hashing import mix_word
from shardwire.encoding.jit import Words, subroutine

SAMPLE_BITS = 62


@subroutine
def keep_row_range(start: int, stop: int, bitmap: Words) -> None:
    """Keep bits [start, stop), which may extend beyond either end."""
    for index in range(len(bitmap)):
        first = 64 * index
        bitmap[index] &= make_mask(max(stop - first, 0)) & ~make_mask(max(start - first, 0))


@subroutine
def keep_row_stride(origin: int, step: int, bitmap: Words) -> None:
    """Keep the bits whose distance from origin is a multiple of step."""
    position = origin % step
    for index in range(len(bitmap)):
        word = 0
        while position < 64:
            word |= 1 << position
            position += step
        bitmap[index] &= word
        position -= 64


@subroutine
def keep_sampled_rows(first_row: int, seed: int, threshold: int, bitmap: Words) -> None:
    """Keep each row with probability threshold / 2**SAMPLE_BITS.

    Users rely on a seed giving the same rows, so this function's results must never change.
    """
    key = mix_word(mix_word(seed) + 1)
    for index in range(len(bitmap)):
        word, row = 0, first_row + 64 * index
        for bit in range(64):
            word |= signed(shift_right(mix_word(mix_word(row + bit) ^ key), 2) < threshold) << bit
        bitmap[index] &= word
