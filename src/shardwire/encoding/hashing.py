"""XXH3-64 with the default secret, for kernels. It equals checksum.compute_checksum."""

import numpy as np

from shardwire.encoding.bits import (
    add_wrapping,
    allocate_words,
    borrow_unaligned,
    copy_elements,
    shift_right,
    signed,
    unsigned,
)
from shardwire.encoding.jit import (
    Bytes,
    Words,
    borrow_array,
    borrow_as,
    expanded_subroutine,
    inline_subroutine,
    subroutine,
)

_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
    "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e"
    "2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
# The word that starts at each byte of the secret.
_KEYS = np.ndarray(len(_SECRET) - 7, np.int64, _SECRET, strides=1).copy()
_PRIME32_1, _PRIME32_2, _PRIME32_3 = 0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D
_PRIME64_1, _PRIME64_2 = 0x9E3779B185EBCA87 - 2**64, 0xC2B2AE3D27D4EB4F - 2**64
_PRIME64_3, _PRIME64_4 = 0x165667B19E3779F9, 0x85EBCA77C2B2AE63 - 2**64
_PRIME64_5 = 0x27D4EB2F165667C5
_MIXER_1, _MIXER_2 = 0x165667919E3779F9, 0x9FB21C651E98DF25 - 2**64
_INITIAL_STATE = np.array(
    [_PRIME32_3, _PRIME64_1, _PRIME64_2, _PRIME64_3, _PRIME64_4, _PRIME32_2, _PRIME64_5, _PRIME32_1]
)
_LOW_HALF = 0xFFFFFFFF
_LANE_COUNT = 8
# The state is scrambled after each round of 16 stripes, which have a word for each lane.
_ROUND_WORDS = 128
_ROUND_KEYS = _KEYS[8 * np.add(*np.divmod(np.arange(_ROUND_WORDS), _LANE_COUNT))]
# The sums of a round are added to the state this many rounds later, when their stores are complete.
_DELAY = 2


@subroutine
def _multiply(left: int, right: int) -> int:
    product: int = signed(unsigned(left) * unsigned(right))
    return product


@subroutine
def _multiply_halves(word: int) -> int:
    return _multiply(word & _LOW_HALF, shift_right(word, 32))


@subroutine
def _fold_product(left: int, right: int) -> int:
    """Return the exclusive or of both words of the unsigned 128-bit product."""
    left_low, left_high = left & _LOW_HALF, shift_right(left, 32)
    right_low, right_high = right & _LOW_HALF, shift_right(right, 32)
    first = add_wrapping(
        _multiply(left_high, right_low), shift_right(_multiply(left_low, right_low), 32)
    )
    second = add_wrapping(_multiply(left_low, right_high), first & _LOW_HALF)
    high = add_wrapping(
        _multiply(left_high, right_high), shift_right(first, 32) + shift_right(second, 32)
    )
    return high ^ _multiply(left, right)


@subroutine
def _mix_bits(state: int) -> int:
    state = _multiply(state ^ shift_right(state, 37), _MIXER_1)
    return state ^ shift_right(state, 32)


@subroutine
def _mix_pair(source: Words, start: int, key_start: int) -> int:
    return _fold_product(source[start] ^ _KEYS[key_start], source[start + 8] ^ _KEYS[key_start + 8])


@expanded_subroutine
def _hash_up_to_16_bytes(data: Bytes) -> int:
    size = len(data)
    if size > 8:
        source = borrow_unaligned(data)
        low, high = source[0] ^ _KEYS[24] ^ _KEYS[32], source[size - 8] ^ _KEYS[40] ^ _KEYS[48]
        swapped = 0
        for shift in range(0, 64, 8):
            swapped = swapped << 8 | low >> shift & 0xFF
        return _mix_bits(
            add_wrapping(add_wrapping(size, swapped), add_wrapping(high, _fold_product(low, high)))
        )
    if size >= 4:
        state = _KEYS[8] ^ _KEYS[16]
        for index in range(4):
            state ^= (signed(data[size - 4 + index]) | signed(data[index]) << 32) << 8 * index
        state ^= (state << 49 | shift_right(state, 15)) ^ (state << 24 | shift_right(state, 40))
        state = _multiply(state, _MIXER_2)
        state = _multiply(state ^ shift_right(state, 35) + size, _MIXER_2)
        return int(state ^ shift_right(state, 28))
    state = _KEYS[56] ^ _KEYS[64]
    if size:
        state = signed(data[0]) << 16 | signed(data[size >> 1]) << 24 | signed(data[-1]) | size << 8
        state ^= (_KEYS[0] ^ _KEYS[4]) & _LOW_HALF
    state = _multiply(state ^ shift_right(state, 33), _PRIME64_2)
    state = _multiply(state ^ shift_right(state, 29), _PRIME64_3)
    return int(state ^ shift_right(state, 32))


@expanded_subroutine
def _hash_up_to_240_bytes(data: Bytes) -> int:
    source, size = borrow_unaligned(data), len(data)
    state = _multiply(size, _PRIME64_1)
    if size <= 128:
        for key_start in range(0, size, 32):
            state = add_wrapping(state, _mix_pair(source, key_start >> 1, key_start))
            state = add_wrapping(
                state, _mix_pair(source, size - 16 - (key_start >> 1), key_start + 16)
            )
        return _mix_bits(state)
    for start in range(0, size - 15, 16):
        state = add_wrapping(state, _mix_pair(source, start, start if start < 128 else start - 125))
        if start == 112:
            state = _mix_bits(state)
    return _mix_bits(add_wrapping(state, _mix_pair(source, size - 16, 119)))


@subroutine
def _get_slot(round_index: int) -> int:
    return _LANE_COUNT + 2 * _LANE_COUNT * (round_index & (2 * _DELAY - 1))


@expanded_subroutine
def _sum_round(
    words: Words, copy: Words, is_copied: bool, round_index: int, state: Words, lane_count: int
) -> None:
    """is_copied is a constant."""
    slot, lane = _get_slot(round_index), 0
    while lane < lane_count:
        product_sum = word_sum = start = 0
        while start < _ROUND_WORDS:
            word = words[unsigned(round_index * _ROUND_WORDS + start + lane)]
            if is_copied:
                copy[unsigned(round_index * _ROUND_WORDS + start + lane)] = word
            key = _ROUND_KEYS[unsigned(start + lane)]
            product_sum = add_wrapping(product_sum, _multiply_halves(word ^ key))
            word_sum = add_wrapping(word_sum, word)
            start += _LANE_COUNT
        state[unsigned(slot + lane)] = product_sum
        state[unsigned(slot + _LANE_COUNT + lane)] = word_sum
        lane += 1


@inline_subroutine
def _add_pair(state: Words, lane: int, even: int, even_key: int, odd: int, odd_key: int) -> None:
    state[lane] = add_wrapping(state[lane], add_wrapping(_multiply_halves(even ^ even_key), odd))
    state[lane + 1] = add_wrapping(
        state[lane + 1], add_wrapping(_multiply_halves(odd ^ odd_key), even)
    )


@subroutine
def hash_bytes(data: Bytes) -> int:
    """Return the digest as an int64."""
    data = borrow_array(data)
    return copy_and_hash(data[:0], data)


@subroutine
def copy_and_hash(original: Bytes, data: Bytes) -> int:
    """Copy original, unless it is empty, to data of the same size. Return the digest of data.

    Each word is read once, so the digest describes the copy even if original changes.
    """
    original, data, size = borrow_array(original), borrow_array(data), len(data)
    words, original_words = borrow_as(data, np.int64), borrow_as(original, np.int64)
    striped_count = max(size - 1, 0) >> 3 & -_LANE_COUNT
    round_count = striped_count // _ROUND_WORDS
    copy_elements(original_words[round_count * _ROUND_WORDS :], words[round_count * _ROUND_WORDS :])
    copy_elements(original[size & -8 :], data[size & -8 :])
    if size <= 16:
        return _hash_up_to_16_bytes(data)
    if size <= 240:
        return _hash_up_to_240_bytes(data)
    source = borrow_unaligned(data)
    # The accumulators, then a ring of each round's sums of products and sums of words.
    state = allocate_words(_LANE_COUNT + 4 * _DELAY * _LANE_COUNT)
    for lane in range(_LANE_COUNT):
        state[lane] = _INITIAL_STATE[lane]
    # A trip count that LLVM cannot see makes it vectorize the loop over lanes, not unroll it.
    lane_count = _LANE_COUNT + (size >> 48)  # No buffer has 2**48 bytes.
    for round_index in range(round_count + _DELAY):
        if round_index < round_count and len(original):
            _sum_round(original_words, words, True, round_index, state, lane_count)
        elif round_index < round_count:
            _sum_round(words, words, False, round_index, state, lane_count)
        if round_index >= _DELAY:
            slot = _get_slot(round_index - _DELAY)
            for lane in range(_LANE_COUNT):
                sums = add_wrapping(state[slot + lane], state[slot + _LANE_COUNT + (lane ^ 1)])
                value = add_wrapping(state[lane], sums)
                value ^= shift_right(value, 47) ^ _KEYS[128 + 8 * lane]
                state[lane] = _multiply(value, _PRIME32_1)
    tail = words[round_count * _ROUND_WORDS : striped_count]
    for stripe in range(len(tail) // _LANE_COUNT):
        for lane in range(0, _LANE_COUNT, 2):
            index = unsigned(stripe * _LANE_COUNT + lane)
            following = index + unsigned(1)
            _add_pair(
                state,
                lane,
                tail[index],
                _ROUND_KEYS[index],
                tail[following],
                _ROUND_KEYS[following],
            )
    for lane in range(0, _LANE_COUNT, 2):
        start, key_start = size - 64 + 8 * lane, 121 + 8 * lane
        _add_pair(
            state, lane, source[start], _KEYS[key_start], source[start + 8], _KEYS[key_start + 8]
        )
    digest = _multiply(size, _PRIME64_1)
    for lane in range(0, _LANE_COUNT, 2):
        low, high = state[lane] ^ _KEYS[11 + 8 * lane], state[lane + 1] ^ _KEYS[19 + 8 * lane]
        digest = add_wrapping(digest, _fold_product(low, high))
    return _mix_bits(digest)
