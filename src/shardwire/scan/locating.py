"""Finds the rows that a destination already has in a shard's current selection.

A span is located only if the selection has exactly the span's rows in the span's interval of its
origin. Equal identities have equal values, so this proves the rows equal, whatever the filters.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from shardwire.encoding.intervals import IntervalDigest, compact_selections, digest_intervals
from shardwire.manifest.provenance import Span
from shardwire.manifest.table import Manifest
from shardwire.scan.count import ShardCounter
from shardwire.scan.dispatcher import BatchResult, Indices
from shardwire.scan.engine import ScanEngine, ShardScan, uses_arrow
from shardwire.scan.leases import ExtentLease
from shardwire.scan.locating_messages import (
    DIGEST_INTERVALS,
    DigestRequest,
    DigestResponse,
    LocateRequest,
)
from shardwire.scan.messages import ExtentBatch
from shardwire.scan.selection import Selection

# By extent index and span index: the span's interval among the extent's live rows.
_Intervals = dict[int, dict[int, tuple[int, int]]]


async def locate_spans(
    engine: ScanEngine, selection: Selection, counter: ShardCounter, request: LocateRequest
) -> list[int | None]:
    """Return each span's position among the shard's selected rows. `counter` must be complete."""
    manifest, start_row = await counter.load_manifest(), counter.first_row
    selected_counts = np.zeros(len(manifest), np.int64)
    selected_counts[counter.selected.indices] = np.diff(counter.selected.offsets)
    intervals = await asyncio.to_thread(_find_intervals, manifest, request.spans)
    offsets = selected_counts.cumsum() - selected_counts
    positions: list[int | None] = [None] * len(request.spans)

    def compare_digests(extent_index: int, digests: Sequence[IntervalDigest]) -> None:
        for index, (rank, count, digest) in zip(intervals[extent_index], digests, strict=False):
            if (count, digest) == (request.spans[index].row_count, request.spans[index].digest):
                positions[index] = int(offsets[extent_index]) + rank

    async def digest_batch(node: int, batch: ExtentBatch, indices: Indices) -> BatchResult:
        bounds = [list(intervals[index].values()) for index in indices.tolist()]
        message = DigestRequest(request.ticket, batch, bounds)
        if node == engine.context.config.node:
            response = await digest_extents(engine, selection, message)
        else:
            response = await engine.peers.call_node(node, DIGEST_INTERVALS, message)

        async def accept_digests() -> None:
            for index, extent_id in zip(indices.tolist(), batch.ids, strict=True):
                compare_digests(index, response.digests.get(extent_id, ()))

        return BatchResult(response.report, accept_digests)

    scanned = []
    for index in sorted(intervals):
        if selected_counts[index] == manifest.row_counts[index]:
            bounds = intervals[index].values()
            compare_digests(index, [(start, stop - start, b"") for start, stop in bounds])
        elif selected_counts[index]:
            scanned.append(index)
    if scanned:
        scan = engine.get_scan(selection.job, uses_arrow(await selection.wait_for_filter()))
        arguments = (manifest, np.array(scanned), start_row, digest_batch, request.suspects)
        await ShardScan(scan, *arguments).run(selection.ticket.array)
    return positions


async def digest_extents(
    engine: ScanEngine, selection: Selection, request: DigestRequest
) -> DigestResponse:
    bounds = dict(zip(request.batch.ids, request.intervals, strict=True))
    digests: dict[str, list[IntervalDigest]] = {}

    def digest_selections(extents: ExtentBatch) -> None:
        intervals = [(i, *each) for i, key in enumerate(extents.ids) for each in bounds[key]]
        with selection.lease_extents(extents) as lease:
            results = iter(scan.select_runner(extents)(_digest_lease, lease, intervals))
        digests.update({key: [next(results) for _ in bounds[key]] for key in extents.ids})

    scan = engine.get_scan(selection.job, uses_arrow(await selection.wait_for_filter()))
    return DigestResponse(await scan.run_batch(request.batch, digest_selections), digests)


def _digest_lease(
    lease: ExtentLease, intervals: list[tuple[int, int, int]]
) -> list[IntervalDigest]:
    # Lineage counts only the live rows.
    selections = compact_selections(lease.select_rows(), lease.load_live_rows())
    return digest_intervals(selections, intervals)


def _find_intervals(manifest: Manifest, spans: Sequence[Span]) -> _Intervals:
    intervals: _Intervals = defaultdict(dict)
    stops: dict[int, int] = {}
    for span_index, span in enumerate(spans):
        found = manifest.find_rows(span.origin, span.start, span.stop)
        # Spans are disjoint and in row order. Ignoring any others bounds the work.
        if found is not None and found[1] >= stops.get(found[0], 0):
            index, start = found
            stops[index] = start + span.stop - span.start
            intervals[index][span_index] = (start, stops[index])
    return intervals
