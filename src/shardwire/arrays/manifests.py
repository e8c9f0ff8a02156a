"""Shard manifests: immutable lists of extents, stored and replicated like blocks."""

import threading
from collections import OrderedDict
from collections.abc import Sequence
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from xxhash import xxh3_128_hexdigest

from shardwire.checksum import compute_checksum
from shardwire.context import WorkerContext
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
    VersionMismatchError,
)
from shardwire.model import Extent, Shard, generate_id
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Empty, Endpoint

FORMAT_VERSION = 1

# Every node gets a short first attempt, so a paused one delays the caller only briefly.
_ATTEMPT_TIMEOUTS = (0.5, 5.0)
# About 250 bytes each.
_MAX_CACHED_EXTENTS = 1 << 20
_MAX_CACHED_MANIFESTS = 512


class ReadManifestRequest(msgspec.Struct, frozen=True):
    manifest_id: str


class ReadManifestResponse(msgspec.Struct, frozen=True):
    checksum: int


class WriteManifestRequest(msgspec.Struct, frozen=True):
    intent_id: str
    manifest_id: str
    checksum: int


READ_MANIFEST = Endpoint("manifests.read", ReadManifestRequest, ReadManifestResponse, Access.NODE)
WRITE_MANIFEST = Endpoint("manifests.write", WriteManifestRequest, Empty, Access.NODE)

_decoder = msgspec.msgpack.Decoder(tuple[Extent, ...])


def encode_manifest(extents: Sequence[Extent]) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(extents)


def decode_manifest(data: bytes) -> tuple[Extent, ...]:
    if data[0] != FORMAT_VERSION:
        raise VersionMismatchError(
            f"manifest has format version {data[0]}; this release supports {FORMAT_VERSION}"
        )
    return _decoder.decode(memoryview(data)[1:])


def get_original_id(manifest_id: str) -> str:
    """Return the ID that a manifest had before repair changed the holders of its extents."""
    return manifest_id.partition("+")[0]


class _ManifestCache:
    """A least-recently-used cache. IDs are never reused, so entries cannot become stale."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._manifests: OrderedDict[str, Sequence[Extent]] = OrderedDict()
        self._load_locks: WeakValueDictionary[str, threading.Lock] = WeakValueDictionary()
        self._extent_count = 0

    def get(self, manifest_id: str) -> Sequence[Extent] | None:
        with self._lock:
            if manifest_id in self._manifests:
                self._manifests.move_to_end(manifest_id)
            return self._manifests.get(manifest_id)

    def put(self, manifest_id: str, extents: Sequence[Extent]) -> None:
        with self._lock:
            self._extent_count += len(extents) - len(self._manifests.pop(manifest_id, ()))
            self._manifests[manifest_id] = extents
            while len(self._manifests) > _MAX_CACHED_MANIFESTS or (
                self._extent_count > _MAX_CACHED_EXTENTS and len(self._manifests) > 1
            ):
                self._extent_count -= len(self._manifests.popitem(last=False)[1])

    def get_load_lock(self, manifest_id: str) -> "threading.Lock":
        with self._lock:
            return self._load_locks.setdefault(manifest_id, threading.Lock())


_cache = _ManifestCache()


def load_manifest(context: WorkerContext, shard: Shard) -> Sequence[Extent]:
    """Return the shard's extents in row order, from the cache, this node or any holder."""
    if shard.manifest_id is None:
        return ()
    extents = _cache.get(shard.manifest_id)
    if extents is None:
        with _cache.get_load_lock(shard.manifest_id):
            extents = read_manifest(context, shard)
            _cache.put(shard.manifest_id, extents)
    return extents


def read_manifest(context: WorkerContext, shard: Shard) -> Sequence[Extent]:
    """Like `load_manifest`, but adds nothing to the cache. For background work."""
    if shard.manifest_id is None:
        return ()
    return _cache.get(shard.manifest_id) or decode_manifest(
        _fetch_manifest(context, shard, shard.manifest_id)
    )


def save_manifest(
    context: WorkerContext,
    intent_id: str,
    node: int,
    extents: Sequence[Extent],
    replicas: int,
    *,
    replaced_id: str | None = None,
) -> Shard:
    """Store a manifest here and in `replicas - 1` other failure domains, for shard owner `node`.

    `replaced_id` names a manifest that lists the same extents with other holders.
    """
    if not extents:
        return Shard(node)
    data = encode_manifest(extents)
    if replaced_id is None:
        manifest_id = generate_id()
    else:
        manifest_id = f"{get_original_id(replaced_id)}+{xxh3_128_hexdigest(data)}"
    _write_local(context, intent_id, manifest_id, data)
    holder_sets = {extent.holders for extent in extents}
    # A manifest needs no more copies than its best-replicated extent has.
    required_count = min(replicas, max(map(len, holder_sets)))
    request = WriteManifestRequest(intent_id, manifest_id, compute_checksum(data))
    holders = _write_copies(context, request, data, set[int]().union(*holder_sets), required_count)
    _cache.put(manifest_id, tuple(extents))
    return describe_shard(node, extents, manifest_id, holders)


def describe_shard(
    node: int, extents: Sequence[Extent], manifest_id: str, manifest_holders: tuple[int, ...]
) -> Shard:
    holder_sets = {extent.holders for extent in extents}
    return Shard(
        node,
        sum([extent.row_count for extent in extents]),
        sum([extent.logical_bytes for extent in extents]),
        sum([extent.stored_bytes for extent in extents]),
        manifest_id,
        manifest_holders,
        tuple(sorted(set[int]().union(*holder_sets))),
        min(map(len, holder_sets)),
    )


def register_manifest_endpoints(context: WorkerContext) -> None:
    def handle_read(request: ReadManifestRequest, call: DataCall) -> ReadManifestResponse:
        stored = call.resources.enter_context(context.store.open(request.manifest_id))
        call.reply_payload = [stored.get_block(0)]
        return ReadManifestResponse(stored.checksums[0])

    def handle_write(request: WriteManifestRequest, call: DataCall) -> Empty:
        _verify_checksum(request.manifest_id, call.payload, request.checksum)
        _write_local(context, request.intent_id, request.manifest_id, call.payload)
        return Empty()

    context.server.register(READ_MANIFEST, handle_read)
    context.server.register(WRITE_MANIFEST, handle_write)


def is_responsive(context: WorkerContext, node: int) -> bool:
    return context.directory.is_responsive(node, context.rpc.suspects)


def _write_local(
    context: WorkerContext, intent_id: str, manifest_id: str, data: bytes | memoryview
) -> None:
    context.store.put(intent_id, manifest_id, [np.frombuffer(data, np.uint8)])


def _verify_checksum(manifest_id: str, data: memoryview, expected_checksum: int) -> None:
    if compute_checksum(data) != expected_checksum:
        raise CorruptDataError(f"manifest {manifest_id} does not match {expected_checksum=:#x}")


def _fetch_manifest(context: WorkerContext, shard: Shard, manifest_id: str) -> bytes:
    errors: dict[int, str] = {}
    local_node, directory = context.config.node, context.directory
    try:
        with context.store.open(manifest_id) as stored:
            stored.verify_blocks()
            return stored.get_block(0).tobytes()
    except DataUnavailableError as error:
        if local_node in shard.manifest_holders:
            errors[local_node] = str(error)
    holders = [node for node in shard.manifest_holders if node != local_node]
    for timeout in _ATTEMPT_TIMEOUTS:
        for holder in sorted(holders, key=lambda node: not is_responsive(context, node)):
            try:
                response, data = context.rpc.call(
                    directory.get_address(holder),
                    READ_MANIFEST,
                    ReadManifestRequest(manifest_id),
                    timeout=timeout,
                )
                _verify_checksum(manifest_id, data, response.checksum)
                return bytes(data)
            except DataUnavailableError as error:
                errors[holder] = str(error)
        holders = [node for node in holders if directory.is_alive(node)]
    raise DataUnavailableError(
        f"the {shard.row_count} rows in the shard of node {shard.node} are unavailable, because "
        f"no holder returned their manifest ({_format_errors(errors)})"
    )


def _write_copies(
    context: WorkerContext,
    request: WriteManifestRequest,
    data: bytes,
    extent_holders: set[int],
    required_count: int,
) -> tuple[int, ...]:
    """Return the holders, starting with this node."""
    holders = {context.config.failure_domain: context.config.node}
    errors: dict[int, Exception] = {}
    for timeout in _ATTEMPT_TIMEOUTS:
        if len(holders) >= required_count:
            break
        members = context.directory.list_members()
        # A fixed order for each node reuses its connections.
        split = (context.config.node + 1) % max(1, len(members))
        # Holders of the extents come first, so the manifest adds no point of failure.
        for member in sorted(
            members[split:] + members[:split],
            key=lambda m: (
                not is_responsive(context, m.node),
                m.is_draining,
                m.node not in extent_holders,
            ),
        ):
            if member.failure_domain in holders or len(holders) >= required_count:
                continue
            try:
                context.rpc.call(
                    member.address, WRITE_MANIFEST, request, timeout=timeout, payload=[data]
                )
                holders[member.failure_domain] = member.address.node
            except (DataUnavailableError, InsufficientMemoryError) as error:
                errors[member.address.node] = error
    if len(holders) < required_count:
        is_full = any(isinstance(error, InsufficientMemoryError) for error in errors.values())
        raise (InsufficientMemoryError if is_full else DataUnavailableError)(
            f"stored a manifest in {len(holders)} of {required_count} failure domains "
            f"({_format_errors(errors)})"
        )
    return tuple(holders.values())


def _format_errors(errors: dict[int, str] | dict[int, Exception]) -> str:
    return "; ".join(f"node {node}: {error}" for node, error in errors.items())
