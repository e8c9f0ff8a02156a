"""The stored form of a version, whose size depends neither on the schema nor on most shards.

A small version is one record. A larger one refers to two *parts*: its schema, and a base list of
shards, from which it records only its differences. A part's key contains the hash of its value.

A transaction either writes a part, or compares a record that refers to it. So a part to which no
record of a snapshot refers can be deleted, if its revision is unchanged.
"""

import hashlib
from collections.abc import Iterable, Mapping, MutableMapping
from math import isqrt
from typing import NamedTuple

from cachetools import LRUCache
from msgspec import Struct
from msgspec.structs import replace

from shardwire.catalog import Catalog, Entry, decode_record, encode_record
from shardwire.errors import CorruptDataError
from shardwire.model import Shard, Version

PART_PREFIX = "version-parts/"

_MAX_WHOLE_RECORD_BYTES = 2048
_MAX_CACHED_PART_BYTES = 32 << 20


class _Part(Struct, frozen=True, omit_defaults=True):
    schema: bytes = b""
    pull: bytes = b""
    shards: tuple[Shard, ...] = ()


class PartKeys(NamedTuple):
    schema: str
    shards: str


class _Record(Struct, frozen=True, omit_defaults=True):
    """Without `parts`, this has the encoding of a Version."""

    array: str
    id: str
    replicas: int
    # With `parts`, only the shards that are not in the base.
    shards: tuple[Shard, ...]
    pending_transfer: str | None = None
    published_row_counts: tuple[int, ...] = ()
    schema: bytes = b""
    pull: bytes = b""
    key_digest: str | None = None
    parts: PartKeys | None = None
    # (index, start, stop) inserts base[start:stop] at that index of the version's shards.
    base_runs: tuple[tuple[int, int, int], ...] = ()


class _RecordKeys(Struct, frozen=True):
    parts: PartKeys | None = None


# Each part with its encoded size.
_parts: MutableMapping[str, tuple[_Part, int]] = LRUCache(
    _MAX_CACHED_PART_BYTES, lambda item: item[1]
)


def get_part_keys(value: bytes) -> PartKeys | None:
    return decode_record(value, _RecordKeys).parts


def encode_version(key: str, version: Version, existing: PartKeys | None) -> dict[str, bytes]:
    """Return the values to write. The transaction must compare a record that has `existing`."""
    if len(value := encode_record(version)) <= _MAX_WHOLE_RECORD_BYTES:
        return {key: value}
    puts = {}

    def add_part(part: _Part) -> str:
        value = encode_record(part)
        part_key = PART_PREFIX + hashlib.sha256(value).hexdigest()[:32]
        _parts[part_key] = part, len(value)
        if part_key not in (existing or ()):
            puts[part_key] = value
        return part_key

    record = _Record(
        version.array,
        version.id,
        version.replicas,
        version.shards,
        version.pending_transfer,
        version.published_row_counts,
        key_digest=version.key_digest,
    )
    schema_key = add_part(_Part(schema=version.schema, pull=version.pull))
    if existing is not None and existing.shards in _parts:
        record = _subtract_base(record, _parts[existing.shards][0].shards)
        record = replace(record, parts=PartKeys(schema_key, existing.shards))
    # This limit minimizes the bytes written if every commit changes another shard.
    if record.parts is None or len(record.shards) > isqrt(2 * len(version.shards)):
        parts = PartKeys(schema_key, add_part(_Part(shards=version.shards)))
        record = replace(record, shards=(), parts=parts, base_runs=((0, 0, len(version.shards)),))
    return puts | {key: encode_record(record)}


def _subtract_base(record: _Record, base: Iterable[Shard]) -> _Record:
    base_indices = {shard: index for index, shard in enumerate(base)}
    shards: list[Shard] = []
    runs: list[tuple[int, int, int]] = []
    next_index = None
    for index, shard in enumerate(record.shards):
        base_index = base_indices.get(shard)
        if base_index is None:
            shards.append(shard)
        elif base_index == next_index:
            runs[-1] = (*runs[-1][:2], base_index + 1)
        else:
            runs.append((index, base_index, base_index + 1))
        next_index = None if base_index is None else base_index + 1
    return replace(record, shards=tuple(shards), base_runs=tuple(runs))


async def decode_version(catalog: Catalog, entry: Entry) -> Version | None:
    """Return None if the record has changed since it was read, and its parts were deleted."""
    record = decode_record(entry.value, _Record)
    schema, pull, shards = record.schema, record.pull, list(record.shards)
    if record.parts is not None:
        parts = await _load_parts(catalog, record.parts)
        if len(parts) < len(record.parts):
            if await catalog.get(entry.key) == entry:
                raise CorruptDataError(f"catalog record {entry.key!r} refers to a missing part")
            return None
        schema, pull = parts[record.parts.schema].schema, parts[record.parts.schema].pull
        for index, start, stop in record.base_runs:
            shards[index:index] = parts[record.parts.shards].shards[start:stop]
    return Version(
        array=record.array,
        id=record.id,
        schema=schema,
        replicas=record.replicas,
        shards=tuple(shards),
        pending_transfer=record.pending_transfer,
        published_row_counts=record.published_row_counts,
        pull=pull,
        key_digest=record.key_digest,
    )


async def _load_parts(catalog: Catalog, keys: PartKeys) -> Mapping[str, _Part]:
    parts = {key: _parts[key][0] for key in keys if key in _parts}
    if missing_keys := [key for key in keys if key not in parts]:
        for entry in filter(None, await catalog.get_many(missing_keys)):
            parts[entry.key] = decode_record(entry.value, _Part)
            _parts[entry.key] = parts[entry.key], len(entry.value)
    return parts
