"""Variable-length integers in a wire payload.

Writers and readers take a position and return the next one. A reader that meets malformed input
returns FAILED, and every reader that is given FAILED returns it, so callers can check late. The
memory of a payload extends PADDING_BYTES past its length.
"""

from shardwire.encoding.bits import shift_right, signed, unsigned
from shardwire.encoding.jit import Bytes, Words, subroutine

FAILED = 1 << 56


@subroutine
def write_varint(output: Bytes, position: int, value: int) -> int:
    remaining = (value << 1) ^ (value >> 63)
    while remaining & ~0x7F:
        output[unsigned(position)] = remaining & 0x7F | 0x80
        remaining = shift_right(remaining, 7)
        position += 1
    output[unsigned(position)] = remaining
    return position + 1


@subroutine
def read_varint(payload: Bytes, position: int) -> tuple[int, int]:
    """Return the value and the next position."""
    zigzag = shift = 0
    while position < len(payload) and shift < 64:
        byte = signed(payload[unsigned(position)])
        zigzag |= (byte & 0x7F) << shift
        position += 1
        shift += 7
        if byte < 0x80:
            return shift_right(zigzag, 1) ^ -(zigzag & 1), position
    return 0, FAILED


@subroutine
def read_bounded(payload: Bytes, position: int, low: int, high: int) -> tuple[int, int]:
    """Like read_varint, but return low and FAILED unless low <= value <= high."""
    value, position = read_varint(payload, position)
    if position == FAILED or value < low or value > high:
        return low, FAILED
    return value, position


@subroutine
def write_varints(output: Bytes, position: int, values: Words) -> int:
    for index in range(len(values)):
        position = write_varint(output, position, values[index])
    return position


@subroutine
def read_varints(payload: Bytes, position: int, values: Words) -> int:
    for index in range(len(values)):
        values[index], position = read_varint(payload, position)
    return position
