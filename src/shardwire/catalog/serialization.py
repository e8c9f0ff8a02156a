"""The stored form of catalog records: one format version byte, then MessagePack."""

from typing import TypeVar

import msgspec

from shardwire.errors import CorruptDataError, VersionMismatchError

FORMAT_VERSION = 1

Record = TypeVar("Record")


def encode_record(record: object) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(record)


def decode_record(value: bytes, record_type: type[Record]) -> Record:
    if value and value[0] != FORMAT_VERSION:
        raise VersionMismatchError(
            f"catalog record has format version {value[0]}; this node supports {FORMAT_VERSION}"
        )
    try:
        return msgspec.msgpack.decode(memoryview(value)[1:], type=record_type)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"invalid {record_type.__name__} record: {error}") from error
