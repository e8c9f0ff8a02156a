"""The stored form of catalog records: one format version byte, then MessagePack."""

from typing import TypeVar

import msgspec

from shardwire.errors import CorruptDataError, VersionMismatchError
from shardwire.system.zstd import compress_frame, decompress_frame

FORMAT_VERSION = 1
# In the first byte, if a zstd frame holds the MessagePack.
_COMPRESSED_FLAG = 0x80
_MIN_COMPRESSED_BYTES = 16 << 10
_MAX_UNCOMPRESSED_BYTES = 16 << 20

Record = TypeVar("Record")


def encode_record(record: object) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(record)


def encode_compressed_record(record: object, min_bytes: int = _MIN_COMPRESSED_BYTES) -> bytes:
    """For large records that are rewritten often. etcd keeps its recent writes in memory."""
    value = encode_record(record)
    if not min_bytes <= len(value) <= _MAX_UNCOMPRESSED_BYTES:
        return value
    return min(
        value, bytes([FORMAT_VERSION | _COMPRESSED_FLAG]) + compress_frame(value[1:]), key=len
    )


def decode_record(value: bytes, record_type: type[Record]) -> Record:
    if value and value[0] & ~_COMPRESSED_FLAG != FORMAT_VERSION:
        raise VersionMismatchError(
            f"catalog record has format version {value[0]}; this node supports {FORMAT_VERSION}"
        )
    try:
        content: bytes | memoryview = memoryview(value)[1:]
        if value and value[0] & _COMPRESSED_FLAG:
            content = decompress_frame(content, _MAX_UNCOMPRESSED_BYTES)
        return msgspec.msgpack.decode(content, type=record_type)
    except (msgspec.DecodeError, ValueError) as error:
        raise CorruptDataError(f"invalid {record_type.__name__} record: {error}") from error
