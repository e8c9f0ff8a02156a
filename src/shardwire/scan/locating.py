"""Finds the rows that a destination already has in a shard's current selection.

A span is located only if its digest proves which rows of its interval it has. Equal identities have
equal values, and the history names every row that an edit changed. So the span, after its patch if
it has one, equals the interval's current selection, whatever the filters.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from shardwire.encoding import Block, Selections, gather_blocks, gather_extent, list_blocks
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.encoding.intervals import (
    HASH_BYTES,
    IntervalDigest,
    compact_selections,
    digest_intervals,
    unpack_interval,
)
from shardwire.errors import InvalidRequestError
from shardwire.expressions import Filter
from shardwire.expressions.filters import list_selected_rows
from shardwire.manifest.history import encode_runs, find_runs
from shardwire.manifest.provenance import Span
from shardwire.manifest.table import Manifest
from shardwire.manifest.tracing import trace_spans
from shardwire.model.schema import deserialize_schema, get_field_id
from shardwire.scan.count import ShardCounter
from shardwire.scan.dispatcher import BatchResult, Indices
from shardwire.scan.engine import ScanEngine, ShardScan, uses_arrow
from shardwire.scan.leases import ExtentLease
from shardwire.scan.locating_messages import (
    DIGEST_INTERVALS,
    DigestRequest,
    DigestResponse,
    LocateRequest,
    Location,
    PatchContent,
    RowChange,
    SpanQuery,
    encode_patch,
)
from shardwire.scan.messages import ExtentBatch
from shardwire.scan.selection import Selection
from shardwire.scan.span_changes import SpanDifference, compare_span

# A span with a larger share of new rows moves as a whole, in the pull's streams.
_MAX_INSERTED_SHARE = 1 / 8

# By extent index and span index.
_Queries = dict[int, dict[int, SpanQuery]]


async def locate_spans(
    engine: ScanEngine, selection: Selection, counter: ShardCounter, request: LocateRequest
) -> list[Location | None]:
    """`counter` must be complete."""
    manifest, start_row = await counter.load_manifest(), counter.first_row
    selected_counts = np.zeros(len(manifest), np.int64)
    selected_counts[counter.selected.indices] = np.diff(counter.selected.offsets)
    row_filter = await selection.wait_for_filter()
    queries = await asyncio.to_thread(_build_queries, manifest, request, selection, row_filter)
    offsets = selected_counts.cumsum() - selected_counts
    locations: list[Location | None] = [None] * len(request.spans)

    def add_locations(extent_index: int, found: Sequence[Location | None]) -> None:
        for index, each in zip(queries[extent_index], found, strict=False):
            offset = int(offsets[extent_index])
            locations[index] = each and replace(each, position=offset + each.position)

    async def digest_batch(node: int, batch: ExtentBatch, indices: Indices) -> BatchResult:
        batch_queries = [list(queries[index].values()) for index in indices.tolist()]
        message = DigestRequest(request.ticket, batch, batch_queries)
        if node == engine.context.config.node:
            response = await digest_extents(engine, selection, message)
        else:
            response = await engine.peers.call_node(node, DIGEST_INTERVALS, message)

        async def accept_locations() -> None:
            for index, extent_id in zip(indices.tolist(), batch.ids, strict=True):
                add_locations(index, response.locations.get(extent_id, ()))

        return BatchResult(response.report, accept_locations)

    scanned = []
    for index in sorted(queries):
        own, is_whole = (
            queries[index].values(),
            selected_counts[index] == manifest.row_counts[index],
        )
        if request.is_probe:
            add_locations(index, [Location(0)] * len(own))
        elif is_whole and not any(query.changes for query in own):
            add_locations(
                index, [_compare_digest(q, (q.first_row, q.stop - q.start, b"")) for q in own]
            )
        elif selected_counts[index]:
            scanned.append(index)
    if scanned:
        scan = engine.get_scan(selection.job, uses_arrow(row_filter))
        arguments = (manifest, np.array(scanned), start_row, digest_batch, request.suspects)
        await ShardScan(scan, *arguments).run(selection.ticket.array)
    return locations


def _build_queries(
    manifest: Manifest, request: LocateRequest, selection: Selection, row_filter: Filter | None
) -> _Queries:
    schema = deserialize_schema(selection.ticket.schema)
    inputs = selection.projection.input_indices, row_filter.column_indices if row_filter else ()
    value_ids, filter_ids = (frozenset(get_field_id(schema[i]) for i in each) for each in inputs)
    queries: _Queries = defaultdict(dict)
    stops: dict[int, int] = {}
    traces = trace_spans(manifest, request.spans, value_ids | filter_ids)
    for span_index, (span, trace) in enumerate(zip(request.spans, traces, strict=True)):
        # Spans are disjoint and in row order. Ignoring any others bounds the work.
        if trace is None or trace.first_row < stops.get(trace.extent_index, 0):
            continue
        origin, start, stop, index, first_row, edits = trace
        changes = [
            RowChange(
                bounds.tobytes(),
                field_ids is None,
                not value_ids.isdisjoint(field_ids or ()),
                not filter_ids.isdisjoint(field_ids or ()),
            )
            for field_ids, bounds in edits
        ]
        stops[index] = first_row + stop - start
        queries[index][span_index] = SpanQuery(span, origin, start, stop, first_row, changes)
    return queries


async def digest_extents(
    engine: ScanEngine, selection: Selection, request: DigestRequest
) -> DigestResponse:
    queries = dict(zip(request.batch.ids, request.queries, strict=True))
    locations: dict[str, list[Location | None]] = {}

    def locate_in_extents(extents: ExtentBatch) -> None:
        own = [queries[extent_id] for extent_id in extents.ids]
        with selection.lease_extents(extents) as lease:
            found = scan.select_runner(extents)(_locate_in_lease, lease, own)
        locations.update(zip(extents.ids, found, strict=True))

    scan = engine.get_scan(selection.job, uses_arrow(await selection.wait_for_filter()))
    return DigestResponse(await scan.run_batch(request.batch, locate_in_extents), locations)


def _locate_in_lease(
    lease: ExtentLease, queries: list[list[SpanQuery]]
) -> list[list[Location | None]]:
    stored_rows = lease.select_rows()
    # Lineage counts only the live rows.
    selections, results = compact_selections(stored_rows, lease.load_live_rows()), []
    for extent, own in enumerate(queries):
        intervals = [(extent, q.first_row, q.first_row + q.stop - q.start) for q in own]
        parity_sizes = [len(q.span.digest[HASH_BYTES:]) * bool(q.changes) for q in own]
        digests = digest_intervals(selections, intervals, parity_sizes)
        differences = {}
        for index, (query, (_, count, _)) in enumerate(zip(own, digests, strict=True)):
            if query.changes and count:
                is_selected = unpack_interval(selections, intervals[index])
                difference = compare_span(query.span, query.changes, is_selected)
                if difference and len(difference.inserted) <= max(1, _MAX_INSERTED_SHARE * count):
                    differences[index] = difference
        ranks = [digests[index][0] + each.inserted for index, each in differences.items()]
        locations = [
            None if q.changes else _compare_digest(q, d) for q, d in zip(own, digests, strict=True)
        ]
        # The pull reports an evaluation error, if it needs the rows.
        with suppress(InvalidRequestError):
            inserted_blocks = _gather_ranks(lease, stored_rows, extent, ranks)
            for (index, each), blocks in zip(differences.items(), inserted_blocks, strict=True):
                locations[index] = _build_location(own[index], digests[index], each, blocks)
        results.append(locations)
    return results


def _compare_digest(query: SpanQuery, current: IntervalDigest) -> Location | None:
    span, (rank, count, digest) = query.span, current
    if (count, digest) != (span.row_count, span.digest[:HASH_BYTES]):
        return None
    if query.origin == span.origin:
        return Location(rank)
    return Location(rank, Span(count, query.origin, query.start, query.stop, span.digest))


def _gather_ranks(
    lease: ExtentLease, stored_rows: Selections, extent: int, ranks: Sequence[Indices]
) -> list[list[Block]]:
    """Return the output blocks for each group of ranks among the extent's selected rows."""
    offsets = np.cumsum([0, *map(len, ranks)], dtype=np.int32)
    if not offsets[-1]:
        return [[] for _ in ranks]
    rows, selected = np.concatenate(ranks).astype(np.int32), list_selected_rows(stored_rows, extent)
    row_counts = stored_rows.row_counts[[extent]]
    bitmap = build_bitmap(rows if selected is None else selected[rows], row_counts[0])
    pieces = lease.take_extents([extent]).project_pieces(
        Selections(bitmap, np.array([0]), row_counts), np.array([[0, len(rows)]])
    )
    blocks = list_blocks(gather_extent(*pieces), 0)
    return [
        gather_blocks([(blocks, np.arange(start, stop, dtype=np.int32))]) if start < stop else []
        for start, stop in pairwise(offsets)
    ]


def _build_location(
    query: SpanQuery, current: IntervalDigest, difference: SpanDifference, blocks: list[Block]
) -> Location | None:
    rank, count, digest = current
    span = Span(count, query.origin, query.start, query.stop, digest)
    if not any(map(len, difference)):
        return Location(rank, span)
    dropped, inserted = (encode_runs(find_runs(rows)) for rows in difference)
    patch = encode_patch(PatchContent(dropped, inserted, [block.tobytes() for block in blocks]))
    return None if patch is None else Location(rank, span, patch)
