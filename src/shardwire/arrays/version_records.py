"""The stored form of a version, whose size depends neither on the schema nor on most shards.

A small version is one record. A larger one refers to two *parts*: its schema, and a base list of
shards, from which it records only its differences. A part's key contains the hash of its value.

A transaction either writes a part, or compares a record that refers to it. So a part to which no
record of a snapshot refers can be deleted, if its revision is unchanged.
"""

import hashlib
from collections.abc import Iterable, Mapping, MutableMapping
from functools import lru_cache
from math import isqrt
from typing import NamedTuple

from cachetools import LRUCache
from msgspec import Struct, msgpack
from msgspec.structs import replace

from shardwire.catalog import Catalog, Entry, decode_record, encode_record
from shardwire.catalog.serialization import encode_compressed_record
from shardwire.errors import CorruptDataError
from shardwire.model.metadata import Ordering, Shard, Version

PART_PREFIX = "version-parts/"

_MAX_WHOLE_RECORD_BYTES = 2048
_MAX_CACHED_PART_BYTES = 32 << 20
_MAX_CACHED_BITMAP_COUNT = 2048

# Bytes encode a shard and the bitmap of its extent holders. Releases before 0.4.0 refuse them.
_StoredShards = tuple[Shard | bytes, ...]


class _Part(Struct, frozen=True):
    schema: bytes = b""
    pull: bytes = b""
    shards: tuple[Shard, ...] = ()


class _StoredPart(Struct, frozen=True, omit_defaults=True):
    schema: bytes = b""
    pull: bytes = b""
    shards: _StoredShards = ()


class PartKeys(NamedTuple):
    schema: str
    shards: str


class _Record(Struct, frozen=True, omit_defaults=True):
    """Without `parts`, this has the encoding of a Version."""

    array: str
    id: str
    replicas: int
    # With `parts`, only the shards that are not in the base.
    shards: _StoredShards
    pending_transfer: str | None = None
    published_row_counts: tuple[int, ...] = ()
    schema: bytes = b""
    pull: bytes = b""
    key_digest: str | None = None
    namespace: str = ""
    ordering: Ordering = Ordering()
    parts: PartKeys | None = None
    # (index, start, stop) inserts base[start:stop] at that index of the version's shards.
    base_runs: tuple[tuple[int, int, int], ...] = ()


class _RecordKeys(Struct, frozen=True):
    parts: PartKeys | None = None


_packed_shard_decoder = msgpack.Decoder(tuple[Shard, bytes])
# Each part with its approximate size in a record without bitmaps.
_parts: MutableMapping[str, tuple[_Part, int]] = LRUCache(
    _MAX_CACHED_PART_BYTES, lambda item: item[1]
)


def get_part_keys(value: bytes) -> PartKeys | None:
    return decode_record(value, _RecordKeys).parts


def rename_version_record(value: bytes, array: str) -> bytes:
    """A transfer replicates only the array that it names, so repair takes over from it."""
    return encode_record(replace(decode_record(value, _Record), array=array, pending_transfer=None))


def move_version_record(value: bytes, version: Version) -> bytes:
    """Return the record of `version`, which is that of `value` under another name and ID."""
    record = decode_record(value, _Record)
    return encode_record(
        replace(record, array=version.array, id=version.id, namespace=version.namespace)
    )


def encode_version(key: str, version: Version, existing: PartKeys | None) -> dict[str, bytes]:
    """Return the values to write. The transaction must compare a record that has `existing`."""
    is_small = _count_holders(version.shards) <= _MAX_WHOLE_RECORD_BYTES
    if is_small and len(value := encode_record(version)) <= _MAX_WHOLE_RECORD_BYTES:
        return {key: value}
    puts = {}

    def add_part(part: _Part) -> str:
        encode_part = encode_compressed_record if part.pull else encode_record
        value = encode_part(_StoredPart(part.schema, part.pull, _pack_shards(part.shards)))
        part_key = PART_PREFIX + hashlib.sha256(value).hexdigest()[:32]
        _parts[part_key] = part, len(value) + len(part.pull) + _count_holders(part.shards)
        if part_key not in (existing or ()):
            puts[part_key] = value
        return part_key

    record = _Record(
        version.array,
        version.id,
        version.replicas,
        (),
        version.pending_transfer,
        version.published_row_counts,
        key_digest=version.key_digest,
        namespace=version.namespace,
        ordering=version.ordering,
    )
    schema_key = add_part(_Part(schema=version.schema, pull=version.pull))
    if existing is not None and existing.shards in _parts:
        record = _subtract_base(record, version.shards, _parts[existing.shards][0].shards)
        record = replace(record, parts=PartKeys(schema_key, existing.shards))
    # This limit minimizes the bytes written if every commit changes another shard.
    if record.parts is None or len(record.shards) > isqrt(2 * len(version.shards)):
        parts = PartKeys(schema_key, add_part(_Part(shards=version.shards)))
        record = replace(record, shards=(), parts=parts, base_runs=((0, 0, len(version.shards)),))
    return puts | {key: encode_record(record)}


def _subtract_base(record: _Record, all_shards: Iterable[Shard], base: Iterable[Shard]) -> _Record:
    base_indices = {shard: index for index, shard in enumerate(base)}
    shards: list[Shard] = []
    runs: list[tuple[int, int, int]] = []
    next_index = None
    for index, shard in enumerate(all_shards):
        base_index = base_indices.get(shard)
        if base_index is None:
            shards.append(shard)
        elif base_index == next_index:
            runs[-1] = (*runs[-1][:2], base_index + 1)
        else:
            runs.append((index, base_index, base_index + 1))
        next_index = None if base_index is None else base_index + 1
    return replace(record, shards=_pack_shards(shards), base_runs=tuple(runs))


def _count_holders(shards: Iterable[Shard]) -> int:
    return sum(len(shard.extent_holders) for shard in shards)


def _pack_shards(shards: Iterable[Shard]) -> _StoredShards:
    """A merged shard of an appended array has extents on most nodes."""
    return tuple(
        msgpack.encode((replace(shard, extent_holders=()), bitmap))
        if (bitmap := _encode_bitmap(shard.extent_holders))
        else shard
        for shard in shards
    )


def _unpack_shards(stored: _StoredShards) -> list[Shard]:
    def unpack_shard(value: bytes) -> Shard:
        shard, bitmap = _packed_shard_decoder.decode(value)
        return replace(shard, extent_holders=_decode_bitmap(bitmap))

    return [unpack_shard(item) if isinstance(item, bytes) else item for item in stored]


@lru_cache(_MAX_CACHED_BITMAP_COUNT)
def _encode_bitmap(nodes: tuple[int, ...]) -> bytes | None:
    """Return None unless the bitmap is much shorter than the sorted `nodes`."""
    if not nodes or len(nodes) < max(nodes) // 8 + 32:
        return None
    return sum(1 << node for node in nodes).to_bytes(max(nodes) // 8 + 1, "little")


@lru_cache(_MAX_CACHED_BITMAP_COUNT)
def _decode_bitmap(bitmap: bytes) -> tuple[int, ...]:
    digits = reversed(f"{int.from_bytes(bitmap, 'little'):b}")
    return tuple(node for node, digit in enumerate(digits) if digit == "1")


async def decode_version(catalog: Catalog, entry: Entry) -> Version | None:
    """Return None if the record has changed since it was read, and its parts were deleted."""
    record = decode_record(entry.value, _Record)
    schema, pull, shards = record.schema, record.pull, _unpack_shards(record.shards)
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
        namespace=record.namespace,
        ordering=record.ordering,
    )


async def _load_parts(catalog: Catalog, keys: PartKeys) -> Mapping[str, _Part]:
    parts = {key: _parts[key][0] for key in keys if key in _parts}
    if missing_keys := [key for key in keys if key not in parts]:
        for entry in filter(None, await catalog.get_many(missing_keys)):
            stored = decode_record(entry.value, _StoredPart)
            part = _Part(stored.schema, stored.pull, tuple(_unpack_shards(stored.shards)))
            parts[entry.key] = part
            _parts[entry.key] = (
                part,
                len(entry.value) + len(part.pull) + _count_holders(part.shards),
            )
    return parts
