"""The part of a manifest that one node holds.

A shard of an appended array has extents on every node. Each node therefore loads only its own,
page by page, so that its memory and traffic follow what it holds and what has changed.
"""

import threading
from collections.abc import Callable, MutableMapping, Sequence
from functools import cached_property, partial
from itertools import accumulate
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from shardwire.context import WorkerContext
from shardwire.errors import CorruptDataError
from shardwire.manifest.pages import ROW_COUNT, Page
from shardwire.manifest.storage import call_manifest_holders, load_local_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Shard
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.system.checksum import compute_checksum

# Collection keeps the holdings of every current or pinned shard. These are the newer ones.
_MAX_RECENT_SHARD_COUNT = 64


class HeldPage:
    """The extents of one page that a node holds."""

    def __init__(self, page: Page, indices: Sequence[int], first_rows: Sequence[int]) -> None:
        """`indices` and `first_rows` are relative to the whole page."""
        self.page = page
        self.indices = np.array(indices, np.int64)
        self.first_rows = np.array(first_rows, np.int64)


class _PagePosition(NamedTuple):
    page_id: bytes
    first_index: int
    first_row: int


class Holdings:
    """Immutable. The arrays have one row for each of `extents`, in row order."""

    def __init__(self, pages: Sequence[HeldPage], positions: Sequence[_PagePosition]) -> None:
        self.extents = Manifest([each.page for each in pages])
        self._pages = list(zip(pages, positions, strict=True))

    @cached_property
    def indices(self) -> NDArray[np.int64]:
        """The index of each extent in the shard's manifest."""
        parts = (page.indices + position.first_index for page, position in self._pages)
        return np.concatenate([np.empty(0, np.int64), *parts])

    @cached_property
    def first_rows(self) -> NDArray[np.int64]:
        """The index in the shard of each extent's first row."""
        parts = (page.first_rows + position.first_row for page, position in self._pages)
        return np.concatenate([np.empty(0, np.int64), *parts])


class HoldingsRequest(msgspec.Struct, frozen=True):
    manifest_id: str
    node: int
    # The pages to send. None is the last page, which is the one that an append changes.
    page_ids: frozenset[bytes] | None = None


class _HoldingsPayload(msgspec.Struct, frozen=True):
    # Of the pages in which the node has extents.
    positions: list[_PagePosition]
    # The arguments of a HeldPage, by the ID of the whole page.
    pages: dict[bytes, tuple[bytes, list[int], list[int]]]


class PayloadChecksum(msgspec.Struct, frozen=True):
    checksum: int


READ_HOLDINGS = Endpoint("manifests.read_holdings", HoldingsRequest, PayloadChecksum, Access.NODE)

# A worker serves one node, and IDs are never reused.
_lock = threading.Lock()
_held_pages = WeakValueDictionary[bytes, HeldPage]()
_holdings = WeakValueDictionary[str, Holdings]()
_recent_holdings: MutableMapping[str, Holdings] = LRUCache(_MAX_RECENT_SHARD_COUNT)
_load_locks: "WeakValueDictionary[str, threading.Lock]" = WeakValueDictionary()


def get_cached_holdings(shard: Shard) -> Holdings | None:
    """Return the result of `load_holdings` if it needs no work."""
    with _lock:
        return _holdings.get(shard.manifest_id or "")


def load_holdings(context: WorkerContext, shard: Shard) -> Holdings:
    """Return this node's extents of the shard, or raise DataUnavailableError."""
    manifest_id, node = shard.manifest_id, context.config.node
    if manifest_id is None or node not in shard.extent_holders:
        return Holdings([], [])
    with _lock:
        load_lock = _load_locks.setdefault(manifest_id, threading.Lock())
    with load_lock:
        if (holdings := get_cached_holdings(shard)) is not None:
            return holdings

        def load_from(holder: int, timeout: float) -> Holdings:
            if holder == node:
                return select_holdings(load_local_manifest(context, manifest_id), node)
            call_holder = partial(_call_holder, context, holder, timeout)
            return _fetch_holdings(HoldingsRequest(manifest_id, node), call_holder)

        holdings = call_manifest_holders(context, shard, load_from)
        with _lock:
            _holdings[manifest_id] = _recent_holdings[manifest_id] = holdings
        return holdings


def register_holdings_endpoint(context: WorkerContext) -> None:
    def handle_read(request: HoldingsRequest, call: DataCall) -> PayloadChecksum:
        manifest = load_local_manifest(context, request.manifest_id)
        payload = msgspec.msgpack.encode(_build_payload(manifest, request))
        call.reply_payload = [payload]
        return PayloadChecksum(compute_checksum(payload))

    context.server.register(READ_HOLDINGS, handle_read)


def _list_positions(manifest: Manifest, node: int) -> list[tuple[Page, _PagePosition]]:
    found, index, row = [], 0, 0
    for page in manifest.pages:
        if node in page.nodes:
            found.append((page, _PagePosition(page.id, index, row)))
        index, row = index + len(page), row + page.row_count
    return found


def _select_rows(page: Page, node: int) -> tuple[bytes, list[int], list[int]]:
    if all(node in holders for holders in page.holder_sets):
        offsets = list(accumulate(page.list_sizes(ROW_COUNT), initial=0))
        return page.data, list(range(len(page))), offsets[:-1]
    indices, row_counts = np.flatnonzero((page.holders == node).any(1)), page.sizes[:, ROW_COUNT]
    first_rows = (row_counts.cumsum() - row_counts)[indices]
    return page.encode_extents(indices), indices.tolist(), first_rows.tolist()


def _build_payload(manifest: Manifest, request: HoldingsRequest) -> _HoldingsPayload:
    found, ids = _list_positions(manifest, request.node), request.page_ids
    pages = [
        page for page, _ in (found[-1:] if ids is None else found) if not ids or page.id in ids
    ]
    return _HoldingsPayload(
        [position for _, position in found],
        {page.id: _select_rows(page, request.node) for page in pages},
    )


def select_holdings(manifest: Manifest, node: int) -> Holdings:
    found = _list_positions(manifest, node)
    positions = [position for _, position in found]
    pages = _find_pages(positions)
    for page, _ in found:
        if page.id not in pages:
            data, indices, first_rows = _select_rows(page, node)
            pages[page.id] = HeldPage(
                page if data is page.data else Page(data), indices, first_rows
            )
    return _build_holdings(positions, pages)


def _fetch_holdings(
    request: HoldingsRequest, call_holder: Callable[[HoldingsRequest], _HoldingsPayload]
) -> Holdings:
    payload = call_holder(request)
    pages, received = _find_pages(payload.positions), payload.pages
    if ids := frozenset(each.page_id for each in payload.positions).difference(pages, received):
        received |= call_holder(msgspec.structs.replace(request, page_ids=ids)).pages
    for page_id in received.keys() - pages.keys():
        data, indices, first_rows = received[page_id]
        pages[page_id] = HeldPage(Page(data), indices, first_rows)
    return _build_holdings(payload.positions, pages)


def _call_holder(
    context: WorkerContext, holder: int, timeout: float, request: HoldingsRequest
) -> _HoldingsPayload:
    address = context.directory.get_address(holder)
    reply, payload = context.rpc.call(address, READ_HOLDINGS, request, timeout=timeout)
    if compute_checksum(payload) != reply.checksum:
        raise CorruptDataError(f"manifest {request.manifest_id} failed its checksum in transit")
    return msgspec.msgpack.decode(payload, type=_HoldingsPayload)


def _find_pages(positions: Sequence[_PagePosition]) -> dict[bytes, HeldPage]:
    with _lock:
        return {p.page_id: page for p in positions if (page := _held_pages.get(p.page_id))}


def _build_holdings(positions: Sequence[_PagePosition], pages: dict[bytes, HeldPage]) -> Holdings:
    with _lock:
        _held_pages.update(pages)
    return Holdings([pages[position.page_id] for position in positions], positions)
