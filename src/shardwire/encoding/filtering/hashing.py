"""Hash tables of the keys that rows are compared with.

Slots hold a key's index or -1, and collisions probe linearly. Each table has a random seed, so no
choice of keys makes it slow.
"""

import secrets

import numpy as np

from shardwire.encoding.bits import shift_right, signed, unsigned
from shardwire.encoding.jit import Indices, subroutine

# The constants of the SplitMix64 generator's output function.
_FIRST_MULTIPLIER = 0xBF58476D1CE4E5B9 - 2**64
_SECOND_MULTIPLIER = 0x94D049BB133111EB - 2**64


def generate_seed() -> int:
    return secrets.randbits(63)


def allocate_slots(key_count: int) -> Indices:
    """Return a power-of-two number of empty slots, of which key_count fill at most half."""
    return np.full(2 << max(key_count - 1, 0).bit_length(), -1, np.int32)


@subroutine
def mix_word(word: int) -> int:
    word = signed(unsigned(word ^ shift_right(word, 30)) * unsigned(_FIRST_MULTIPLIER))
    word = signed(unsigned(word ^ shift_right(word, 27)) * unsigned(_SECOND_MULTIPLIER))
    return int(word ^ shift_right(word, 31))
