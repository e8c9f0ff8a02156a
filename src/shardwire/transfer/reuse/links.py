"""Links: objects of an attempt that share their blocks with extents of the base.

A link belongs to the attempt like a received extent does, so no later change to the base affects
it. A missing link costs only the transfer of its rows.
"""

import hashlib
import threading
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, MutableMapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache, partial
from operator import itemgetter
from typing import NamedTuple

import msgspec
import numpy as np
from cachetools import TTLCache
from msgspec.structs import replace

from shardwire.arrays.placement import SCATTER_WIDTH, is_writable
from shardwire.context import WorkerContext
from shardwire.encoding import gather_blocks, get_logical_bytes
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, NodeUnreachableError
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.manifest.lineage import get_lineage, select_lineage
from shardwire.manifest.provenance import encode_provenance, list_spans, slice_spans
from shardwire.model import Extent
from shardwire.rpc.endpoint import Endpoint, Request, Response
from shardwire.transfer.reuse.messages import (
    ADOPT_LINKS,
    LINK_EXTENTS,
    AdoptRequest,
    AdoptResponse,
    Link,
    LinkRequest,
    LinkResponse,
)

# These bound the size and the duration of one call.
_MAX_BATCH_EXTENT_COUNT = 1024
_MAX_BATCH_BYTES = 64 << 20

_decode_link = msgspec.msgpack.Decoder(Link).decode


class _LinkedRange(NamedTuple):
    start: int
    stop: int
    first_row: int
    extent: Extent


class Adoption(NamedTuple):
    # Extents with their first slice rows, in that order. They may overlap.
    extents: list[tuple[int, Extent]]
    # The holders of the extents that the receiver does not hold.
    incarnations: dict[int, str]


def build_link(link_intent_id: str, base: Extent, ranges: list[tuple[int, int, int]]) -> Link:
    link_id = _derive_id(link_intent_id, base.id)
    provenance = encode_provenance(link_id, list_spans(base))
    return Link(ranges, replace(base, id=link_id, lineage=get_lineage(base), provenance=provenance))


def _derive_id(*parts: object) -> str:
    """All holders, and a repeated request, choose the same ID."""
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:32]


class Linker:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._lock = threading.Lock()
        self._ranges: MutableMapping[str, list[_LinkedRange]] = TTLCache(16, ttl=60)

    def link_on_holders(
        self, link_intent_id: str, links: Mapping[str, Link]
    ) -> dict[str, list[int]]:
        """Return the nodes that have created each link, by the ID of its base extent."""
        requested, linked = defaultdict(list), {key: list[int]() for key in links}
        nodes = {m.node for m in self._context.directory.list_members() if is_writable(m)}
        for base_id, link in links.items():
            for node in nodes.intersection(link.extent.holders):
                requested[node].append(base_id)

        def link_on_holder(node: int, base_ids: list[str]) -> None:
            with suppress(DataUnavailableError):
                for start in range(0, len(base_ids), _MAX_BATCH_EXTENT_COUNT):
                    batch = base_ids[start : start + _MAX_BATCH_EXTENT_COUNT]
                    request = LinkRequest(link_intent_id, {key: links[key] for key in batch})
                    response = self._call_holder(node, LINK_EXTENTS, self.link_extents, request)
                    for base_id in set(batch) - response.missing_ids:
                        linked[base_id].append(node)

        with ThreadPoolExecutor(SCATTER_WIDTH, "link") as pool:
            list(pool.map(link_on_holder, requested, requested.values()))
        return linked

    def adopt_from_holders(
        self,
        request: AdoptRequest,
        nodes: Collection[int],
        replicas: int,
        record_progress: Callable[[], None],
    ) -> Adoption:
        """Return the extents that the part's manifest can list without a transfer."""
        has_links = request.receiver in nodes and bool(self._load_ranges(request.link_intent_id))

        def adopt_from_holder(node: int) -> list[AdoptResponse]:
            responses: list[AdoptResponse] = []
            with suppress(DataUnavailableError):
                while (start := responses[-1].next_start if responses else 0) is not None:
                    omits_shared = has_links and node != request.receiver
                    page = replace(request, start=start, omits_shared=omits_shared)
                    responses.append(self._call_holder(node, ADOPT_LINKS, self.adopt_links, page))
                    record_progress()
            return responses

        holders, extents, incarnations = defaultdict[str, set[int]](set), {}, {}
        with ThreadPoolExecutor(SCATTER_WIDTH, "adopt") as pool:
            for node, responses in zip(nodes, pool.map(adopt_from_holder, nodes), strict=True):
                for response in responses:
                    incarnations[node] = responses[0].incarnation
                    extents.update({item[1].id: item for item in response.extents})
                    for extent_id in response.extent_ids:
                        holders[extent_id].add(node)
        adoption, receiver = Adoption([], {}), request.receiver
        for start, extent in sorted(extents.values(), key=itemgetter(0)):
            order = dict.fromkeys((receiver, *extent.holders, *holders[extent.id]))
            kept = [node for node in order if node in holders[extent.id]][:replicas]
            adoption.extents.append((start, replace(extent, holders=tuple(kept))))
            if receiver not in kept:
                adoption.incarnations.update({node: incarnations[node] for node in kept})
        return adoption

    def link_extents(self, request: LinkRequest) -> LinkResponse:
        links = {
            base_id: (link.extent.id, msgspec.msgpack.encode(link))
            for base_id, link in request.links.items()
        }
        missing_ids = self._context.store.link_objects(request.link_intent_id, links)
        with self._lock:
            self._ranges.pop(request.link_intent_id, None)
        return LinkResponse(frozenset(missing_ids))

    def adopt_links(self, request: AdoptRequest) -> AdoptResponse:
        context, read_bytes = self._context, 0
        response = AdoptResponse(context.store.incarnation, [], [], None)
        for start, stop, first_row, extent in self._intersect_ranges(request):
            is_full = len(response.extent_ids) >= _MAX_BATCH_EXTENT_COUNT
            if start > request.start and (is_full or read_bytes > _MAX_BATCH_BYTES):
                return replace(response, next_start=start)
            read_bytes += extent.stored_bytes
            if stop - start < extent.row_count:
                rows = range(first_row, first_row + stop - start)
                job = context.scheduler.get_job(context.config.cluster, request.intent_id)
                try:
                    extent = job.run_task(partial(self._trim_extent, request, extent, rows))
                except (DataUnavailableError, InsufficientMemoryError):
                    continue
            else:
                # The commit frees the base, so this link may become the rows' only copy.
                context.store.report_corruption([extent.id])
            if context.store.contains(extent.id):
                response.extent_ids.append(extent.id)
                if not (request.omits_shared and request.receiver in extent.holders):
                    response.extents.append((start, extent))
        return response

    def _call_holder(
        self,
        node: int,
        endpoint: Endpoint[Request, Response],
        handle_request: Callable[[Request], Response],
        request: Request,
    ) -> Response:
        context = self._context
        if node == context.config.node:
            return handle_request(request)
        if not context.directory.is_alive(node):
            raise NodeUnreachableError(f"node {node} is down")
        address = context.directory.get_address(node)
        return context.rpc.call(address, endpoint, request, timeout=JOB_POLL_TIMEOUT_SECONDS)[0]

    def _intersect_ranges(self, request: AdoptRequest) -> Iterator[_LinkedRange]:
        linked = self._load_ranges(request.link_intent_id)
        for low, high in request.ranges:
            first_index = bisect_right(linked, max(low, request.start), key=itemgetter(0)) - 1
            for start, stop, first_row, extent in linked[max(0, first_index) :]:
                if start >= high:
                    break
                if request.start <= (first := max(start, low)) < stop:
                    yield _LinkedRange(first, min(stop, high), first_row + first - start, extent)

    def _load_ranges(self, link_intent_id: str) -> list[_LinkedRange]:
        with self._lock:
            if (ranges := self._ranges.get(link_intent_id)) is None:
                objects = self._context.store.list_objects(link_intent_id)
                links = [_decode_link(each.metadata) for each in objects if each.metadata]
                ranges = [
                    _LinkedRange(*rows, each.extent) for each in links for rows in each.ranges
                ]
                ranges.sort(key=itemgetter(0))
                self._ranges[link_intent_id] = ranges
        return ranges

    def _trim_extent(self, request: AdoptRequest, extent: Extent, rows: range) -> Extent:
        """Store some of the extent's rows. Each holder does so, and so none are sent."""
        store, indices = self._context.store, np.arange(rows.start, rows.stop, dtype=np.int32)
        with store.open(extent.id) as stored:
            blocks = list(map(stored.get_block, range(stored.block_count)))
            blocks = gather_blocks([(blocks, indices)])
        extent_id = _derive_id(extent.id, rows.start, rows.stop)
        store.put(request.intent_id, extent_id, blocks)
        spans = slice_spans(list_spans(extent), rows.start, rows.stop)
        return Extent(
            extent_id,
            len(rows),
            sum(map(get_logical_bytes, blocks)),
            sum(map(len, blocks)),
            extent.holders,
            measure_block_bounds(blocks),
            select_lineage(extent, indices),
            provenance=encode_provenance(extent_id, spans),
        )


@cache
def get_linker(context: WorkerContext) -> Linker:
    return Linker(context)
