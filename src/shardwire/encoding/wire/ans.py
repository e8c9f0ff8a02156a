"""An order-0 entropy coder: tabled asymmetric numeral systems (tANS), as in zstd's FSE.

Unlike Huffman codes, it spends less than a bit on a dominant symbol. Four interleaved states
share one bit stream, which the encoder writes forward and the decoder reads backward.
"""

import numpy as np

from shardwire.encoding.bits import (
    allocate_words,
    get_bit_length,
    make_mask,
    signed,
    unsigned,
    view_unaligned,
)
from shardwire.encoding.jit import Bytes, Words, subroutine
from shardwire.encoding.packing import append_bits
from shardwire.encoding.wire.symbols import MAX_SYMBOL_BITS, Symbols, allocate_symbols
from shardwire.encoding.wire.varint import FAILED, read_bounded, write_varint

_MIN_TABLE_BITS = 5
_STATE_COUNT = 4
_BIT_COUNT_BYTES = 4


@subroutine
def _spread_symbols(frequencies: Words, table_size: int) -> Symbols:
    """Return, for each state, an index into frequencies, which sum to table_size."""
    owners = allocate_symbols(table_size)
    state, stride = 0, (table_size >> 1) + (table_size >> 3) + 3
    for owner in range(len(frequencies)):
        for _ in range(frequencies[owner]):
            owners[unsigned(state)] = owner
            state = (state + stride) & (table_size - 1)
    return owners


@subroutine
def _encode_step(state: int, rule: int, transitions: Symbols) -> tuple[int, int, int]:
    """Return the next state, and the field to write with its width."""
    width = ((state + rule) >> 16) & 15
    next_state = signed(transitions[unsigned((state >> width) + (rule >> 32))])
    return next_state, state & ((1 << width) - 1), width


@subroutine
def write_ans(
    output: Bytes, position: int, symbols: Symbols, used: Words, frequencies: Words, total: int
) -> int:
    """Write a table of the frequencies, which are overwritten, and the coded symbols."""
    round_count = (len(symbols) + _STATE_COUNT - 1) // _STATE_COUNT
    used_bits = get_bit_length(len(used))
    table_bits = min(get_bit_length(total) - 2, max(used_bits + 4, MAX_SYMBOL_BITS - 1))
    table_bits = min(max(table_bits, max(used_bits + 2, _MIN_TABLE_BITS)), MAX_SYMBOL_BITS)
    table_size = 1 << table_bits
    position = write_varint(output, position, table_bits)
    # Symbols too rare for a state get one each, and the others share the rest in proportion.
    shared_states, shared_total = table_size - len(used), 0
    for owner in range(len(used)):
        frequencies[owner] = max(frequencies[owner] * table_size - total, 1)
        shared_total += frequencies[owner]
    rules, cursors = allocate_words(used[-1] + 1), allocate_words(len(used))
    cumulative_count = start = 0
    for owner in range(len(used)):
        cumulative_count += frequencies[owner]
        stop = owner + 1 + (cumulative_count * shared_states + shared_total // 2) // shared_total
        frequency = frequencies[owner] = stop - start
        position = write_varint(output, position, used[owner] - (used[owner - 1] if owner else 0))
        position = write_varint(output, position, frequency)
        max_width = table_bits + 1 - get_bit_length(frequency)
        width_rule = (max_width << 16) - (frequency << max_width)
        rules[used[owner]], cursors[owner] = ((start - frequency) << 32) + width_rule, start
        start = stop
    owners, transitions = _spread_symbols(frequencies, table_size), allocate_symbols(table_size)
    for state in range(table_size):
        owner = unsigned(owners[state])
        transitions[unsigned(cursors[owner])] = table_size + state
        cursors[owner] += 1

    target = view_unaligned(output[position + _BIT_COUNT_BYTES :])
    state0 = state1 = state2 = state3 = table_size
    bit_count = pending = 0
    for round_index in range(round_count):
        index = _STATE_COUNT * round_index
        rule0 = rules[unsigned(symbols[unsigned(index)])]
        rule1 = rules[unsigned(symbols[unsigned(index + 1)])]
        rule2 = rules[unsigned(symbols[unsigned(index + 2)])]
        rule3 = rules[unsigned(symbols[unsigned(index + 3)])]
        state0, field0, width0 = _encode_step(state0, rule0, transitions)
        state1, field1, width1 = _encode_step(state1, rule1, transitions)
        state2, field2, width2 = _encode_step(state2, rule2, transitions)
        state3, field3, width3 = _encode_step(state3, rule3, transitions)
        field = field0 | (field1 << width0) | ((field2 | (field3 << width2)) << (width0 + width1))
        width = width0 + width1 + width2 + width3
        bit_count, pending = append_bits(target, bit_count, pending, field, width)
    for index in range(_BIT_COUNT_BYTES):
        output[position + index] = (bit_count >> (8 * index)) & 0xFF
    position += _BIT_COUNT_BYTES + ((bit_count + 7) >> 3)
    for state in (state0, state1, state2, state3):
        position = write_varint(output, position, state - table_size)
    return position


@subroutine
def _decode_step(rule: int, word: int, available: int) -> tuple[int, int]:
    """Return the previous state, and how many low bits of word are still unread."""
    width = rule & 15
    available -= width
    return (rule >> 16) + ((word >> (available & 63)) & ((1 << width) - 1)), available


@subroutine
def read_ans(
    payload: Bytes, position: int, symbols: Symbols, used_count: int, alphabet_size: int
) -> int:
    """Invert write_ans."""
    table_bits, position = read_bounded(payload, position, _MIN_TABLE_BITS, MAX_SYMBOL_BITS)
    table_size = 1 << table_bits
    used, frequencies = allocate_words(used_count), allocate_words(used_count)
    symbol = total = 0
    for owner in range(used_count):
        gap, position = read_bounded(payload, position, 0, alphabet_size - 1 - symbol)
        frequencies[owner], position = read_bounded(payload, position, 1, table_size)
        symbol = used[owner] = symbol + gap
        total += frequencies[owner]
    if position == FAILED or total != table_size:
        return FAILED

    owners, rules = _spread_symbols(frequencies, table_size), np.empty(table_size, np.int32)
    for state in range(table_size):
        owner = unsigned(owners[state])
        rank = frequencies[owner]
        frequencies[owner] += 1
        width = table_bits + 1 - get_bit_length(rank)
        rules[state] = (((rank << width) - table_size) << 16) | (used[owner] << 4) | width

    bit_count = view_unaligned(payload)[position] & make_mask(8 * _BIT_COUNT_BYTES)
    source = view_unaligned(payload[position + _BIT_COUNT_BYTES :])
    position += _BIT_COUNT_BYTES + ((bit_count + 7) >> 3)
    state0, position = read_bounded(payload, position, 0, table_size - 1)
    state1, position = read_bounded(payload, position, 0, table_size - 1)
    state2, position = read_bounded(payload, position, 0, table_size - 1)
    state3, position = read_bounded(payload, position, 0, table_size - 1)
    index = (len(symbols) - 1) & -_STATE_COUNT if position != FAILED else -1
    while index >= 0:
        first_byte = max((bit_count >> 3) - 7, 0)
        word, available = source[unsigned(first_byte)], bit_count - 8 * first_byte
        rule0, rule1 = signed(rules[unsigned(state0)]), signed(rules[unsigned(state1)])
        rule2, rule3 = signed(rules[unsigned(state2)]), signed(rules[unsigned(state3)])
        symbols[unsigned(index)] = (rule0 >> 4) & 0xFFF
        symbols[unsigned(index + 1)] = (rule1 >> 4) & 0xFFF
        symbols[unsigned(index + 2)] = (rule2 >> 4) & 0xFFF
        symbols[unsigned(index + 3)] = (rule3 >> 4) & 0xFFF
        state3, available = _decode_step(rule3, word, available)
        state2, available = _decode_step(rule2, word, available)
        state1, available = _decode_step(rule1, word, available)
        state0, available = _decode_step(rule0, word, available)
        bit_count = 8 * first_byte + available
        index -= _STATE_COUNT
    return position if bit_count == 0 else FAILED
