"""Stores manifests as replicated objects. Block 0 lists the page IDs, and the pages follow.

A new manifest shares the memory of its unchanged pages with its base, and only the other pages
travel between nodes.
"""

import hashlib
import threading
from collections.abc import Callable, Iterable, Mapping, MutableMapping, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import TypeVar
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace

from shardwire.cluster.domains import map_domains, verify_holder_sets
from shardwire.cluster.holder_errors import (
    choose_error_type,
    combine_holder_errors,
    describe_errors,
)
from shardwire.cluster.members import Member
from shardwire.cluster.placement import (
    is_writable,
    lacks_manifest_copies,
    place_copies,
    subdivide_domains,
)
from shardwire.context import WorkerContext
from shardwire.encoding import Block
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
    NodeUnreachableError,
    VersionMismatchError,
)
from shardwire.manifest.pages import Page, build_pages
from shardwire.manifest.table import Manifest, build_manifest
from shardwire.model.metadata import Extent, Shard, generate_id, get_original_id
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.rpc.suspects import FIRST_TIMEOUT_SECONDS
from shardwire.system.checksum import compute_checksum

FORMAT_VERSION = 2

# Every node gets a short first attempt, so a paused one delays the caller only briefly.
_ATTEMPT_TIMEOUTS = (FIRST_TIMEOUT_SECONDS, 5.0)
# At most about 1 kB each. The versions of a manifest share most of that.
_MAX_CACHED_EXTENTS = 1 << 20
_MAX_CACHED_MANIFESTS = 1024

# Blocks of a stored manifest by index.
_Blocks = Mapping[int, Block]
_Result = TypeVar("_Result")


class ReadBlocksRequest(msgspec.Struct, frozen=True):
    object_id: str
    block_indices: list[int]


class BlockList(msgspec.Struct, frozen=True):
    """Describes the blocks in a payload."""

    indices: list[int]
    sizes: list[int]
    checksums: list[int]


class WriteManifestRequest(msgspec.Struct, frozen=True):
    intent_id: str
    manifest_id: str
    # The manifest that has the pages which `blocks` omits.
    base_id: str | None
    blocks: BlockList


READ_BLOCKS = Endpoint("manifests.read", ReadBlocksRequest, BlockList, Access.NODE)
WRITE_MANIFEST = Endpoint("manifests.write", WriteManifestRequest, Empty, Access.NODE)


class _ManifestCache:
    """IDs are never reused, so entries cannot become stale."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        min_size = _MAX_CACHED_EXTENTS // _MAX_CACHED_MANIFESTS
        self._manifests: MutableMapping[str, Manifest] = LRUCache(
            _MAX_CACHED_EXTENTS, lambda value: min(max(len(value), min_size), _MAX_CACHED_EXTENTS)
        )
        self._pages = WeakValueDictionary[bytes, Page]()
        self._load_locks: WeakValueDictionary[str, threading.Lock] = WeakValueDictionary()

    def get(self, manifest_id: str) -> Manifest | None:
        with self._lock:
            return self._manifests.get(manifest_id)

    def put(self, manifest_id: str, manifest: Manifest) -> None:
        with self._lock:
            self._manifests[manifest_id] = manifest

    def discard(self, object_ids: Iterable[str]) -> None:
        with self._lock:
            for manifest_id in self._manifests.keys() & object_ids:
                del self._manifests[manifest_id]

    def find_pages(self, page_ids: Iterable[bytes]) -> list[Page | None]:
        with self._lock:
            return [self._pages.get(page_id) for page_id in page_ids]

    def intern_pages(self, pages: Sequence[Page]) -> list[Page]:
        with self._lock:
            return [self._pages.setdefault(page.id, page) for page in pages]

    def get_load_lock(self, manifest_id: str) -> "threading.Lock":
        with self._lock:
            return self._load_locks.setdefault(manifest_id, threading.Lock())


_cache = _ManifestCache()


def get_cached_manifest(shard: Shard) -> Manifest | None:
    return Manifest() if shard.manifest_id is None else _cache.get(shard.manifest_id)


def discard_cached_manifests(object_ids: Iterable[str]) -> None:
    """Otherwise each replaced version of an array keeps its pages until the cache is full."""
    _cache.discard(object_ids)


def load_manifest(context: WorkerContext, shard: Shard) -> Manifest:
    """Return the shard's extents in row order, from the cache, this node or any holder."""
    if shard.manifest_id is None:
        return Manifest()
    manifest = _cache.get(shard.manifest_id)
    if manifest is None:
        with _cache.get_load_lock(shard.manifest_id):
            manifest = read_manifest(context, shard)
            _cache.put(shard.manifest_id, manifest)
    return manifest


def read_manifest(context: WorkerContext, shard: Shard) -> Manifest:
    """Like `load_manifest`, but evicts nothing from the cache. For background work."""
    if shard.manifest_id is None:
        return Manifest()
    return _cache.get(shard.manifest_id) or _fetch_manifest(context, shard, shard.manifest_id)


def load_local_manifest(context: WorkerContext, manifest_id: str) -> Manifest:
    """Return a manifest from the cache or this node's store, or raise DataUnavailableError."""
    # No load lock is taken: its holder may be waiting for a node that waits for this call.
    if (manifest := _cache.get(manifest_id)) is None:
        manifest = decode_manifest(manifest_id, partial(_read_local, context, manifest_id))
        _cache.put(manifest_id, manifest)
    return manifest


def save_manifest(
    context: WorkerContext,
    intent_id: str,
    node: int,
    extents: Sequence[Extent],
    replicas: int,
    *,
    replaced_id: str | None = None,
    planned_holders: tuple[int, ...] = (),
    handle: CallHandle | None = None,
) -> Shard:
    """Store the manifest of a shard that `node` owns, here and on holders of its extents.

    `replaced_id` names a manifest that lists the same extents with other holders.
    With `planned_holders`, each of them makes this call, and stores only its own copy.
    """
    if not extents:
        return Shard(node)
    manifest = build_manifest(extents)
    blocks = dict(enumerate(encode_manifest(manifest)))
    digest = hashlib.sha256(blocks[0].data).hexdigest()[:32]
    if replaced_id is not None:
        manifest_id = f"{get_original_id(replaced_id)}+{digest}"
    else:
        # A planned manifest has a new extent, so its digest is unique.
        manifest_id = digest if planned_holders else generate_id()
    base = _cache.get(manifest.base_id or "") or Manifest()
    base_page_ids = {page.id for page in base.pages}
    changed_blocks = {
        index: block
        for index, block in blocks.items()
        if not index or manifest.pages[index - 1].id not in base_page_ids
    }

    def write_copy(holder: int, timeout: float) -> None:
        write_blocks = partial(
            _write_blocks, context, handle, holder, timeout, intent_id, manifest_id
        )
        if len(changed_blocks) < len(blocks):
            try:
                return write_blocks(manifest.base_id, changed_blocks)
            except NodeUnreachableError:
                raise
            except DataUnavailableError:
                pass  # The holder lacks the base.
        write_blocks(None, blocks)

    holder_sets = manifest.list_holder_sets()
    if planned_holders:
        write_copy(context.config.node, 0.0)
    holders = planned_holders or _write_copies(context, write_copy, node, holder_sets, replicas)
    _cache.put(manifest_id, Manifest(_cache.intern_pages(manifest.pages), manifest_id))
    domain_digest = verify_holder_sets(holder_sets, map_domains(context.directory.list_members()))
    return replace(manifest.describe_shard(node, manifest_id, holders), domain_digest=domain_digest)


def encode_manifest(manifest: Manifest) -> list[Block]:
    root = bytes([FORMAT_VERSION]) + msgspec.msgpack.encode([page.id for page in manifest.pages])
    return [np.frombuffer(data, np.uint8) for data in (root, *(p.data for p in manifest.pages))]


def decode_manifest(manifest_id: str, read_blocks: Callable[[list[int]], _Blocks]) -> Manifest:
    """Read the pages that are not in memory. `read_blocks` ignores indices past the last block."""
    # Most manifests have one page, and so take one call.
    blocks = read_blocks([0, 1])
    if blocks[0][0] == 1:
        extents = msgspec.msgpack.decode(blocks[0][1:].data, type=list[Extent])
        return Manifest(build_pages(extents))
    found = dict(enumerate(_cache.find_pages(_decode_page_ids(blocks[0])), 1))
    if missing := [index for index, page in found.items() if page is None and index not in blocks]:
        blocks = {**blocks, **read_blocks(missing)}
    pages = [page or Page(blocks[index].tobytes()) for index, page in found.items()]
    return Manifest(_cache.intern_pages(pages), manifest_id)


def _decode_page_ids(root: Block) -> list[bytes]:
    if root[0] != FORMAT_VERSION:
        raise VersionMismatchError(
            f"manifest has format version {root[0]}; this release reads 1 to {FORMAT_VERSION}"
        )
    return msgspec.msgpack.decode(root[1:].data, type=list[bytes])


def register_manifest_endpoints(context: WorkerContext) -> None:
    def handle_read(request: ReadBlocksRequest, call: DataCall) -> BlockList:
        blocks = _read_local(context, request.object_id, request.block_indices)
        call.reply_payload = list(blocks.values())
        return _describe_blocks(blocks)

    def handle_write(request: WriteManifestRequest, call: DataCall) -> Empty:
        blocks = _split_payload(request.manifest_id, request.blocks, call.payload)
        _write_local(context, request.intent_id, request.manifest_id, request.base_id, blocks)
        return Empty()

    context.server.register(READ_BLOCKS, handle_read)
    context.server.register(WRITE_MANIFEST, handle_write)


def is_responsive(context: WorkerContext, node: int) -> bool:
    return context.directory.is_responsive(node, context.rpc.suspects)


def _describe_blocks(blocks: _Blocks) -> BlockList:
    values = blocks.values()
    return BlockList(list(blocks), list(map(len, values)), list(map(compute_checksum, values)))


def _split_payload(object_id: str, expected: BlockList, payload: memoryview) -> _Blocks:
    data, ranges = np.frombuffer(payload, np.uint8), pairwise(accumulate(expected.sizes, initial=0))
    blocks = {i: data[slice(*pair)] for i, pair in zip(expected.indices, ranges, strict=False)}
    if _describe_blocks(blocks) != expected:
        raise CorruptDataError(f"object {object_id} failed its checksum in transit")
    return blocks


def _read_local(context: WorkerContext, manifest_id: str, indices: list[int]) -> _Blocks:
    with context.store.open(manifest_id) as stored:
        return {i: stored.get_block(i) for i in indices if 0 <= i < stored.block_count}


def fetch_blocks(
    context: WorkerContext, node: int, timeout: float, object_id: str, indices: list[int]
) -> _Blocks:
    """Return some blocks of any object, uncompressed."""
    address, request = context.directory.get_address(node), ReadBlocksRequest(object_id, indices)
    response, payload = context.rpc.call(address, READ_BLOCKS, request, timeout=timeout)
    return _split_payload(object_id, response, payload)


def _write_local(
    context: WorkerContext, intent_id: str, manifest_id: str, base_id: str | None, blocks: _Blocks
) -> None:
    # A full node must be able to record a delete.
    if base_id is None:
        context.store.put(intent_id, manifest_id, list(blocks.values()), uses_headroom=True)
        return
    base_page_ids = _decode_page_ids(_read_local(context, base_id, [0])[0])
    indices = {page_id: index for index, page_id in enumerate(base_page_ids, 1)}
    base_indices = [0] + [
        0 if index in blocks else indices[page_id]
        for index, page_id in enumerate(_decode_page_ids(blocks[0]), 1)
    ]
    context.store.derive(intent_id, manifest_id, base_id, blocks, base_indices, uses_headroom=True)


def _write_blocks(
    context: WorkerContext,
    handle: CallHandle | None,
    node: int,
    timeout: float,
    intent_id: str,
    manifest_id: str,
    base_id: str | None,
    blocks: _Blocks,
) -> None:
    if node == context.config.node:
        _write_local(context, intent_id, manifest_id, base_id, blocks)
        return
    request = WriteManifestRequest(intent_id, manifest_id, base_id, _describe_blocks(blocks))
    address, payload = context.directory.get_address(node), list(blocks.values())
    context.rpc.call(
        address, WRITE_MANIFEST, request, timeout=timeout, payload=payload, handle=handle
    )


def _fetch_manifest(context: WorkerContext, shard: Shard, manifest_id: str) -> Manifest:
    def read_from(holder: int, timeout: float) -> Manifest:
        if holder == context.config.node:
            return decode_manifest(manifest_id, partial(_read_local, context, manifest_id))
        read_blocks = partial(fetch_blocks, context, holder, timeout, manifest_id)
        return decode_manifest(manifest_id, read_blocks)

    return call_manifest_holders(context, shard, read_from)


def call_manifest_holders(
    context: WorkerContext, shard: Shard, call_holder: Callable[[int, float], _Result]
) -> _Result:
    """Return the first result of call_holder(node, timeout). This node is tried first."""
    errors: dict[int, Exception] = {}
    local_node = context.config.node
    try:
        return call_holder(local_node, 0.0)
    except DataUnavailableError as error:
        if local_node in shard.manifest_holders:
            errors[local_node] = error
    holders = [node for node in shard.manifest_holders if node != local_node]
    for timeout in _ATTEMPT_TIMEOUTS:
        for holder in sorted(holders, key=lambda node: not is_responsive(context, node)):
            try:
                return call_holder(holder, timeout)
            except DataUnavailableError as error:
                errors[holder] = error
        holders = [node for node in holders if context.directory.is_alive(node)]
    raise combine_holder_errors(
        errors,
        f"the {shard.row_count} rows in the shard of node {shard.node} are unavailable, because "
        "no holder returned their manifest",
    )


def _write_copies(
    context: WorkerContext,
    write_copy: Callable[[int, float], None],
    owner: int,
    holder_sets: set[tuple[int, ...]],
    replicas: int,
) -> tuple[int, ...]:
    """Return the holders. Repair adds the copies beyond `replicas` that cannot be made at once."""
    local_node, extent_holders = context.config.node, set[int]().union(*holder_sets)
    # The write needs no more failure domains than its best-replicated extent has.
    required_count = min(replicas, max(map(len, holder_sets)))
    members = {
        member.node: member
        for member in subdivide_domains(context.directory.list_members(), required_count)
        if not member.is_draining or member.node in extent_holders
    }
    avoided = context.directory.list_unresponsive_nodes(context.rpc.suspects)
    # A fixed order for each node reuses its connections, and finds the base manifest.
    ranked = sorted(
        members.values(),
        key=lambda m: (
            m.lacks_catalog,
            m.node != local_node,
            m.node in avoided,
            m.is_draining,
            m.node not in extent_holders,
            m.node != owner,
            m.node < local_node,
        ),
    )
    holders: dict[int, Member] = {}
    errors: dict[int, Exception] = {}

    def add_copy(candidates: Iterable[Member], timeout: float, is_extra: bool) -> bool:
        """Return False if no candidate is left."""
        untried = (member for member in candidates if member.node not in errors)
        count = len(holders) + 1
        nodes = place_copies(untried, count, holders.values(), may_share_domains=is_extra)
        for node in nodes:
            try:
                write_copy(node, timeout)
                holders[node] = members[node]
            except (DataUnavailableError, InsufficientMemoryError) as error:
                errors[node] = error
                return not is_extra or isinstance(error, InsufficientMemoryError)
        return bool(nodes)

    for timeout in _ATTEMPT_TIMEOUTS:
        errors.clear()
        while len(holders) < required_count and add_copy(ranked, timeout, is_extra=False):
            pass
        if len(holders) == required_count:
            break
    else:
        is_full = any(isinstance(error, InsufficientMemoryError) for error in errors.values())
        raise (InsufficientMemoryError if is_full else choose_error_type(errors.values()))(
            f"stored a manifest in {len(holders)} of {required_count} failure domains "
            f"({describe_errors(errors)})"
        )
    writable = [m for m in ranked if m.node not in avoided and is_writable(m)]
    while lacks_manifest_copies(holders, extent_holders, replicas):
        if not add_copy(writable, _ATTEMPT_TIMEOUTS[0], is_extra=True):
            break
    return tuple(sorted(holders, key=lambda node: node != owner))
