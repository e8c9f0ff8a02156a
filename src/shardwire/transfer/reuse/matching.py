"""A worker's part of the search: it locates one base shard's spans, and links their extents."""

from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np

from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.jobs import Lease, register_job
from shardwire.manifest.provenance import Span, list_spans
from shardwire.manifest.storage import load_manifest
from shardwire.model import Extent
from shardwire.scan.holders import try_holders
from shardwire.scan.locating_messages import (
    LOCATE_SPANS,
    LOCATE_TIMEOUT_SECONDS,
    MAX_LOCATED_SPAN_COUNT,
    LocateRequest,
)
from shardwire.transfer.reuse import messages
from shardwire.transfer.reuse.links import build_link, get_linker
from shardwire.transfer.reuse.messages import Link, LinkedRun, Match, MatchRequest, Route

# A Match is cut at this many of its largest gaps, and at as many even intervals.
_CUT_COUNT = 16


class _BaseSpan(NamedTuple):
    extent_index: int
    first_row: int
    span: Span


def register_reuse(context: WorkerContext) -> None:
    linker = get_linker(context)
    register_job(context, messages.LIST_PROBES, partial(_list_probes, context))
    register_job(context, messages.MATCH_SHARD, partial(_match_shard, context))
    context.server.register(messages.LINK_EXTENTS, lambda request, _: linker.link_extents(request))
    context.server.register(messages.ADOPT_LINKS, lambda request, _: linker.adopt_links(request))


def _list_known_spans(extents: Sequence[Extent]) -> list[_BaseSpan]:
    known = []
    for index, extent in enumerate(extents):
        row = 0
        for span in list_spans(extent):
            if span.origin:
                known.append(_BaseSpan(index, row, span))
            row += span.row_count
    return known


def _list_probes(
    context: WorkerContext, request: messages.ProbeRequest, lease: Lease
) -> dict[int, Span]:
    spans = _list_known_spans(load_manifest(context, request.shard))
    indices = np.linspace(0, len(spans) - 1, min(len(spans), request.count), dtype=int)
    return {index: spans[index].span for index in indices.tolist()}


def _match_shard(context: WorkerContext, request: MatchRequest, lease: Lease) -> Match:
    manifest = load_manifest(context, request.shard)
    extents = list(manifest)
    if request.start_row is None:
        ranges = _locate_ranges(context, request, _list_known_spans(extents), lease)
    else:
        offsets = (manifest.row_offsets + request.start_row).tolist()
        ranges = {index: [(offsets[index], offsets[index + 1], 0)] for index in range(len(extents))}
    links = {
        extents[index].id: build_link(request.link_intent_id, extents[index], each)
        for index, each in ranges.items()
    }
    holders = get_linker(context).link_on_holders(request.link_intent_id, links)
    return _summarize_links(request, links, holders)


def _locate_ranges(
    context: WorkerContext, request: MatchRequest, spans: Sequence[_BaseSpan], lease: Lease
) -> dict[int, list[tuple[int, int, int]]]:
    """Return Link.ranges by extent index."""
    addresses, suspects = {each.node: each for each in request.addresses}, set(request.suspects)
    located: dict[int, tuple[int, int]] = {}

    def locate_on_holder(message: LocateRequest, node: int) -> list[int | None]:
        while True:
            lease.require_valid()
            arguments = (addresses[node], LOCATE_SPANS, message)
            response, _ = context.rpc.call(*arguments, timeout=LOCATE_TIMEOUT_SECONDS)
            if response.positions:
                return response.positions

    def follow_route(route: Route) -> None:
        holders = [node for node in route.shard.shard.manifest_holders if node in addresses]
        indices = range(route.first_span, route.last_span + 1)
        with suppress(DataUnavailableError):
            for offset in range(0, len(indices), MAX_LOCATED_SPAN_COUNT):
                batch = {i: spans[i].span for i in indices[offset:][:MAX_LOCATED_SPAN_COUNT]}
                message = LocateRequest(
                    request.ticket, route.shard, list(batch.values()), request.suspects
                )
                positions = try_holders(holders, suspects, partial(locate_on_holder, message))
                for (index, span), position in zip(batch.items(), positions, strict=True):
                    # A limit can end the slice within the shard's selection.
                    if position is not None and (start := route.start + position) < route.stop:
                        located[index] = start, min(start + span.row_count, route.stop)

    with ThreadPoolExecutor(SCATTER_WIDTH, "locate") as pool:
        list(pool.map(follow_route, request.routes))
    ranges: dict[int, list[tuple[int, int, int]]] = {}
    for index, (start, stop) in sorted(located.items()):
        extent_index, first_row, _ = spans[index]
        merged = ranges.setdefault(extent_index, [])
        if merged and index - 1 in located and merged[-1][1] == start:
            previous_start, _, previous_row = merged[-1]
            if start - previous_start == first_row - previous_row:
                start, _, first_row = merged.pop()
        merged.append((start, stop, first_row))
    return ranges


def _summarize_links(
    request: MatchRequest, links: Mapping[str, Link], holders: Mapping[str, list[int]]
) -> Match:
    rows, holder_bytes = [], Counter[int]()
    for base_id, link in links.items():
        extent, nodes = link.extent, holders[base_id]
        if nodes:
            for start, stop, _ in link.ranges:
                size = extent.stored_bytes * (stop - start) // extent.row_count
                trimmed_bytes = size * (stop - start < extent.row_count)
                unreplicated_bytes = size * (len(nodes) < request.replicas)
                rows.append((start, stop, stop - start, size, trimmed_bytes, unreplicated_bytes))
                holder_bytes.update(dict.fromkeys(nodes, size))
    if not rows:
        return Match()
    table = np.array(sorted(rows), np.int64)
    gaps = table[1:, 0] - table[:-1, 1]
    largest = np.argsort(-gaps)[: min(_CUT_COUNT, np.count_nonzero(gaps))] + 1
    cuts = np.union1d(largest, np.arange(_CUT_COUNT) * len(table) // _CUT_COUNT)
    starts, stops = table[cuts, 0].tolist(), np.maximum.reduceat(table[:, 1], cuts).tolist()
    columns = zip(starts, stops, np.add.reduceat(table[:, 2:], cuts).tolist(), strict=True)
    runs = (LinkedRun(start, stop, request.shard.node, *sums) for start, stop, sums in columns)
    return Match(tuple(runs), dict(holder_bytes))
