"""The part of the Protocol Buffers wire format that etcd's transactions use.

Their messages have only varint and length-delimited fields, numbered below 16.
"""

from collections.abc import Iterator
from typing import Any

_VARINT, _LENGTH_DELIMITED = 0, 2


def encode_integer_field(number: int, value: int) -> bytes:
    return bytes([number << 3 | _VARINT]) + _encode_varint(value % 2**64)


def encode_bytes_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | _LENGTH_DELIMITED]) + _encode_varint(len(value)) + value


def _encode_varint(value: int) -> bytearray:
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return encoded


def iterate_fields(message: bytes) -> Iterator[tuple[int, Any]]:
    """Yield each field's number, and its value as an unsigned int or as bytes."""
    offset, size = 0, len(message)
    while offset < size:
        tag, value = message[offset], message[offset + 1]
        offset += 2
        shift = 7
        # Bit `shift` is the continuation bit of the latest byte.
        while value >> shift:
            value += (message[offset] - 1) << shift
            offset += 1
            shift += 7
        # The mask includes the tag's own continuation bit.
        if tag & 0x87 == _VARINT:
            yield tag >> 3, value
        elif tag & 0x87 == _LENGTH_DELIMITED and offset + value <= size:
            yield tag >> 3, message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"protobuf field with {tag=} is unsupported or truncated")
