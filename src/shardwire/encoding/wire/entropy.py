"""Order-0 entropy coding: a prefix code if that is nearly as small, and otherwise tANS."""

import math

import numpy as np

from shardwire.encoding.bits import allocate_words, fill_elements, unsigned
from shardwire.encoding.jit import Bytes, Words, cached_subroutine, subroutine
from shardwire.encoding.wire.ans import read_ans, write_ans
from shardwire.encoding.wire.prefix_code import choose_lengths, read_prefix_code, write_prefix_code
from shardwire.encoding.wire.symbols import ROUND_SIZE, Symbols
from shardwire.encoding.wire.varint import read_bounded, write_varint

_ANS, _PREFIX_CODE = range(2)
_COUNTER_COUNT = 4
# How much larger a symbol's entry is in a tANS table than in a table of code lengths.
_EXTRA_ANS_TABLE_BITS = 8


@subroutine
def _count_symbols(symbols: Symbols, alphabet_size: int) -> tuple[Words, Words]:
    """Return the symbols that occur, and how often. May count a few of the padding."""
    # Separate counters avoid a store-to-load dependency on a dominant symbol.
    counters = np.empty(_COUNTER_COUNT * alphabet_size, np.int32)
    fill_elements(counters, 0)
    for start in range(0, len(symbols), _COUNTER_COUNT):
        for lane in range(_COUNTER_COUNT):
            counters[unsigned(lane * alphabet_size + symbols[unsigned(start + lane)])] += 1
    used, counts = allocate_words(alphabet_size), allocate_words(alphabet_size)
    used_count = 0
    for symbol in range(alphabet_size):
        count = 0
        for lane in range(_COUNTER_COUNT):
            count += counters[unsigned(lane * alphabet_size + symbol)]
        used[unsigned(used_count)], counts[unsigned(used_count)] = symbol, count
        used_count += count > 0
    return used[:used_count], counts[:used_count]


@cached_subroutine
def write_symbols(
    output: Bytes, position: int, symbols: Symbols, alphabet_size: int, max_loss_bits: float
) -> int:
    """Write a table and the coded symbols, which come from allocate_symbols.

    max_loss_bits is the size per symbol that the twice as fast prefix code may add.
    """
    if len(symbols) == 0:
        return position
    for index in range(len(symbols), len(symbols) + ROUND_SIZE):
        symbols[index] = symbols[0]
    used, counts = _count_symbols(symbols, alphabet_size)
    position = write_varint(output, position, len(used))
    if len(used) == 1:
        return write_varint(output, position, used[0])
    total = (len(symbols) + _COUNTER_COUNT - 1) & -_COUNTER_COUNT
    lengths = choose_lengths(counts, total)
    loss_bits = -float(_EXTRA_ANS_TABLE_BITS * len(used))
    for owner in range(len(used)):
        loss_bits += counts[owner] * (lengths[owner] + math.log2(counts[owner] / total))
    if loss_bits > max_loss_bits * total:
        position = write_varint(output, position, _ANS)
        return write_ans(output, position, symbols, used, counts, total)
    position = write_varint(output, position, _PREFIX_CODE)
    return write_prefix_code(output, position, symbols, used, lengths)


@cached_subroutine
def read_symbols(payload: Bytes, position: int, symbols: Symbols, alphabet_size: int) -> int:
    """Invert write_symbols. Unless it returns FAILED, all symbols are below alphabet_size."""
    if len(symbols) == 0:
        return position
    used_count, position = read_bounded(payload, position, 1, alphabet_size)
    if used_count == 1:
        symbol, position = read_bounded(payload, position, 0, alphabet_size - 1)
        fill_elements(symbols, symbol)
        return position
    coder, position = read_bounded(payload, position, _ANS, _PREFIX_CODE)
    if coder == _ANS:
        return read_ans(payload, position, symbols, used_count, alphabet_size)
    return read_prefix_code(payload, position, symbols, used_count, alphabet_size)
