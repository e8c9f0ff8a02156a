"""A worker's part of the search: it locates one base shard's spans, and links their extents."""

import asyncio
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from shardwire.arrays.layout import MAX_EXTENT_ROWS
from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.jobs import Lease, register_job
from shardwire.manifest.provenance import Span, list_spans
from shardwire.manifest.storage import load_manifest
from shardwire.model.metadata import Extent
from shardwire.rpc.async_client import AsyncClient
from shardwire.scan.locating_messages import MAX_LOCATED_SPAN_COUNT, LocateRequest, Location, Patch
from shardwire.scan.messages import COUNT_SHARD, CountRequest
from shardwire.transfer.relay import RelayContext
from shardwire.transfer.reuse import messages
from shardwire.transfer.reuse.links import LinkPlan, build_link, get_linker
from shardwire.transfer.reuse.messages import LinkedRun, Match, MatchRequest, Route
from shardwire.transfer.reuse.patches import SpanPatch
from shardwire.transfer.source_holders import SourceHolders

# A Match is cut at this many of its largest gaps, and at as many even intervals.
_CUT_COUNT = 16
# The patches of a shard wait in memory until all are known. Further changed spans move whole.
_MAX_SHARD_PATCH_BYTES = 256 << 20


class _BaseSpan(NamedTuple):
    extent_index: int
    first_row: int
    span: Span


class _LocatedSpan(NamedTuple):
    # Slice rows.
    start: int
    stop: int
    span: Span
    patch: Patch | None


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
    manifest, intent_id, links = load_manifest(context, request.shard), request.link_intent_id, {}
    extents = list(manifest)
    if request.start_row is None:
        search = _locate_spans(context, request, _list_known_spans(extents), lease)
        located = asyncio.run_coroutine_threadsafe(search, context.server.get_loop()).result()
        for index in sorted(located):
            links[extents[index].id] = _plan_link(intent_id, extents[index], located[index])
    else:
        offsets = (manifest.row_offsets + request.start_row).tolist()
        for extent, (start, stop) in zip(extents, pairwise(offsets), strict=True):
            links[extent.id] = build_link(intent_id, extent, [(start, stop, 0)], list_spans(extent))
    holders = get_linker(context).link_on_holders(intent_id, links)
    return _summarize_links(request, links, holders)


@cache
def _get_relay_context(context: WorkerContext) -> RelayContext:
    return RelayContext(AsyncClient(context.credentials), context.directory, context.config.node)


async def _locate_spans(
    context: WorkerContext, request: MatchRequest, spans: Sequence[_BaseSpan], lease: Lease
) -> dict[int, dict[int, _LocatedSpan]]:
    """Return the spans that the slice has, by extent index and first row."""
    located: dict[int, dict[int, _LocatedSpan]] = {}
    patch_bytes = 0

    def record_progress() -> None:
        lease.require_valid()
        lease.record_progress()

    holders = SourceHolders(_get_relay_context(context), record_progress)

    def add_location(route: Route, base: _BaseSpan, location: Location) -> None:
        nonlocal patch_bytes
        if location.patch:
            patch_bytes += location.patch.byte_count
            context.traffic.record_received(request.addresses[0].cluster, location.patch.byte_count)
        span, start = location.span or base.span, route.start + location.position
        # A limit can end the slice within the shard's selection.
        if start < route.stop and not (location.patch and patch_bytes > _MAX_SHARD_PATCH_BYTES):
            item = _LocatedSpan(
                start, min(start + span.row_count, route.stop), span, location.patch
            )
            located.setdefault(base.extent_index, {})[base.first_row] = item

    async def follow_route(route: Route) -> None:
        index, stop, count = route.first_span, route.last_span + 1, MAX_LOCATED_SPAN_COUNT
        with suppress(DataUnavailableError):
            # This request has a short timeout, so it soon shows which holder needs a relay.
            probe = CountRequest(request.ticket, route.shard, 0, 0)
            poll_holder = partial(holders.poll_holder, request, COUNT_SHARD, probe)
            await holders.try_holders(request, route.shard, poll_holder, round_count=2)
            while batch := spans[index : min(stop, index + count)]:
                message = LocateRequest(request.ticket, route.shard, [each.span for each in batch])
                locations = await holders.locate_spans(request, message)
                # The source discards the patches that its reply has no room for.
                index, count = (
                    index + len(locations),
                    min(2 * len(locations), MAX_LOCATED_SPAN_COUNT),
                )
                for base, location in zip(batch, locations, strict=False):
                    if location is not None:
                        add_location(route, base, location)

    await map_concurrently(follow_route, request.routes, SCATTER_WIDTH)
    return located


def _plan_link(link_intent_id: str, base: Extent, located: Mapping[int, _LocatedSpan]) -> LinkPlan:
    ranges, spans, patches = list[tuple[int, int, int]](), [], []
    old_row = new_row = 0
    for old_span in list_spans(base):
        item = located.get(old_row)
        spans.append(item.span if item else old_span)
        old_rows = old_row, old_row + old_span.row_count
        new_rows = new_row, new_row + spans[-1].row_count
        if item and item.patch:
            patches.append(SpanPatch(old_rows, new_rows, item.patch))
        if item:
            start, first_row = item.start, new_row
            if ranges and item.stop - ranges[-1][0] <= MAX_EXTENT_ROWS:
                last_start, last_stop, last_row = ranges[-1]
                if (start, first_row) == (last_stop, last_row + last_stop - last_start):
                    start, _, first_row = ranges.pop()
            ranges.append((start, item.stop, first_row))
        old_row, new_row = old_rows[1], new_rows[1]
    return build_link(link_intent_id, base, ranges, spans, patches)


def _summarize_links(
    request: MatchRequest, links: Mapping[str, LinkPlan], holders: Mapping[str, list[int]]
) -> Match:
    rows, holder_bytes = [], Counter[int]()
    for base_id, (link, _) in links.items():
        extent, nodes = link.extent, holders[base_id]
        if nodes:
            for start, stop, _ in link.ranges:
                size = extent.stored_bytes * (stop - start) // extent.row_count
                trimmed_bytes = size * bool(link.patch_id or stop - start < extent.row_count)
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
