"""Data-port frames, without I/O. docs/protocol.md describes the layout.

A frame is a fixed prefix, a body (name, payload key, MessagePack message) and a payload.
"""

import struct
from typing import NamedTuple, TypeVar

from msgspec import msgpack

from shardwire.errors import InvalidRequestError
from shardwire.limits import MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, check_limit
from shardwire.rpc.protocol import ErrorMessage, check_version, decode_msgpack

Response = TypeVar("Response")

# A request is named after its endpoint; a response has one of these two names.
SUCCESS = "ok"
FAILURE = "error"
# Any number of these may precede a response. They say that the request is still being served.
HEARTBEAT = "wait"

KEY_BYTES = 32
FRAME_VERSION = 6

_MAGIC = b"SHWR"
_PREFIX = struct.Struct("<4sHBBIQ")
PREFIX_BYTES = _PREFIX.size

_HAS_KEY = 1
_ACCEPTS_PLAINTEXT = 2


class Prefix(NamedTuple):
    name_size: int
    key_size: int
    body_size: int
    payload_size: int
    accepts_plaintext: bool


class Frame(NamedTuple):
    name: str
    # Empty unless an encrypted payload or stream follows.
    payload_key: bytes
    message: memoryview
    payload_size: int


def encode_frame(
    name: str,
    message: object,
    *,
    payload_size: int = 0,
    payload_key: bytes = b"",
    accepts_plaintext: bool = False,
) -> bytes:
    """Return the prefix and the body."""
    encoded_name, content = name.encode(), msgpack.encode(message)
    _check_sizes(len(content), MAX_MESSAGE_BYTES, payload_size)
    flags = _HAS_KEY * bool(payload_key) | _ACCEPTS_PLAINTEXT * accepts_plaintext
    prefix = _PREFIX.pack(
        _MAGIC, FRAME_VERSION, flags, len(encoded_name), len(content), payload_size
    )
    return b"".join((prefix, encoded_name, payload_key, content))


def parse_prefix(content: bytes | bytearray, max_message_bytes: int = MAX_MESSAGE_BYTES) -> Prefix:
    """Validate PREFIX_BYTES bytes, so that the caller allocates only within the limits."""
    magic, version, flags, name_size, message_size, payload_size = _PREFIX.unpack(content)
    if magic != _MAGIC:
        raise InvalidRequestError(f"frame starts with {magic!r}, expected {_MAGIC!r}")
    check_version(str(version), FRAME_VERSION)
    if flags & ~(_HAS_KEY | _ACCEPTS_PLAINTEXT):
        raise InvalidRequestError(f"frame has unknown flags {flags:#x}")
    _check_sizes(message_size, max_message_bytes, payload_size)
    key_size = KEY_BYTES if flags & _HAS_KEY else 0
    body_size = name_size + key_size + message_size
    return Prefix(name_size, key_size, body_size, payload_size, bool(flags & _ACCEPTS_PLAINTEXT))


def parse_body(prefix: Prefix, body: bytes | bytearray) -> Frame:
    key_stop = prefix.name_size + prefix.key_size
    return Frame(
        body[: prefix.name_size].decode(errors="replace"),
        bytes(body[prefix.name_size : key_stop]),
        memoryview(body)[key_stop:],
        prefix.payload_size,
    )


def decode_response(frame: Frame, response_type: type[Response]) -> Response:
    """Return the response in `frame`, or raise the error that it carries."""
    if frame.name != SUCCESS:
        raise decode_msgpack(frame.message, ErrorMessage).to_exception()
    return decode_msgpack(frame.message, response_type)


def _check_sizes(message_size: int, max_message_bytes: int, payload_size: int) -> None:
    check_limit("message size in bytes", message_size, max_message_bytes)
    check_limit("payload size in bytes", payload_size, MAX_PAYLOAD_BYTES)
