"""Counts the selected rows of a shard, and lists them as pieces."""

import asyncio
import time
from functools import partial
from itertools import starmap

import numpy as np
from cachetools import LRUCache

from shardwire.encoding import SELECTED_ROWS
from shardwire.encoding.jit import Words2D
from shardwire.manifest.pages import NO_HOLDER
from shardwire.manifest.pruning import select_extents
from shardwire.manifest.storage import load_manifest
from shardwire.manifest.table import Manifest
from shardwire.scan import messages
from shardwire.scan.dispatcher import BatchResult, Indices
from shardwire.scan.engine import Scan, ScanEngine, ShardScan, build_batch, uses_arrow
from shardwire.scan.failover import discard_task
from shardwire.scan.group_sizer import GroupSizer
from shardwire.scan.messages import CountRequest, CountResponse, ExtentBatch, Piece, RowRange, Size
from shardwire.scan.pieces import merge_runs, select_pieces
from shardwire.scan.selection import SIZE_FIELD_COUNT, Selection
from shardwire.scan.tickets import compute_object_tag

_RUNS_PER_SPLIT_EXTENT = 8
# A count pauses if nobody has polled it for this long.
_ABANDONMENT_SECONDS = 5 * messages.COUNT_POLL_SECONDS


async def count_extents(
    engine: ScanEngine, selection: Selection, batch: ExtentBatch
) -> messages.CountExtentsResponse:
    sizes = np.zeros((len(batch.ids), SIZE_FIELD_COUNT), np.int64)
    first_rows = np.array(batch.first_rows)

    def measure_extents(extents: ExtentBatch) -> None:
        sizes[first_rows.searchsorted(extents.first_rows)] = selection.measure_extents(extents)

    scan = engine.get_scan(selection.job, uses_arrow(await selection.wait_for_filter()))
    report = await scan.run_batch(batch, measure_extents)
    return messages.CountExtentsResponse(report, sizes.tobytes())


class ShardCounter:
    """One shard's count under one ticket. A failed or paused count resumes on the next request."""

    def __init__(self, engine: ScanEngine, selection: Selection, start_row: int) -> None:
        self._engine = engine
        self._selection = selection
        self._start_row = start_row
        self._task: asyncio.Task[tuple[Size, ...]] | None = None
        self._pause_timer: asyncio.TimerHandle | None = None
        self._manifest = Manifest()
        self._is_loading_manifest = False
        # The start time of the running call to each other holder.
        self._call_times: dict[int, float] = {}
        # By the requested rows.
        self._sizers: LRUCache[tuple[int, int | None], GroupSizer] = LRUCache(
            messages.MAX_RUN_COUNT
        )
        # These have a row for each extent.
        self._sizes: Words2D = np.zeros((0, SIZE_FIELD_COUNT), np.int64)
        self._is_counted = np.zeros(0, np.bool_)

    async def poll_count(self, request: CountRequest) -> CountResponse:
        task = self._task = self._task or asyncio.create_task(self._count_shard(request))
        if not task.done():
            if self._pause_timer is not None:
                self._pause_timer.cancel()
            self._pause_timer = task.get_loop().call_later(_ABANDONMENT_SECONDS, self._pause_count)
            await asyncio.wait([task], timeout=messages.COUNT_POLL_SECONDS)
        if not task.done() or task.cancelled():
            return CountResponse(False, is_progressing=self._is_progressing())
        if task.exception() and self._task is task:
            self._task = None
        runs = task.result()
        if request.max_grouped_bytes is None:
            return CountResponse(True, runs, self._list_pieces(request))
        if (rows := (request.start, request.stop)) not in self._sizers:
            pieces = self._list_pieces(request)
            self._sizers[rows] = GroupSizer(self._engine, self._selection, request.ticket, pieces)
        return await self._sizers[rows].poll_size(request.max_grouped_bytes)

    def get_result(self) -> tuple[Manifest, int, Indices]:
        """Return the manifest, its first row in the version, and each extent's selected rows."""
        return self._manifest, self._start_row, self._sizes[:, SELECTED_ROWS]

    def _is_progressing(self) -> bool:
        calls, peers = self._call_times.items(), self._engine.peers
        if self._selection.job.is_busy or any(starmap(peers.has_answered_probe, calls)):
            return True
        return not (calls or self._is_loading_manifest)

    def _pause_count(self) -> None:
        if self._task is not None and (not self._task.done() or self._task.exception()):
            discard_task(self._task)
            self._task = None

    async def _count_shard(self, request: CountRequest) -> tuple[Size, ...]:
        selection, context = self._selection, self._engine.context
        row_filter = await selection.wait_for_filter()
        if not self._manifest:
            self._is_loading_manifest, shard = True, request.shard.shard
            self._manifest = await asyncio.to_thread(load_manifest, context, shard)
            self._is_loading_manifest = False
            self._sizes = np.zeros((len(self._manifest), SIZE_FIELD_COUNT), np.int64)
            self._is_counted = np.zeros(len(self._manifest), np.bool_)
        indices = select_extents(self._manifest, row_filter)
        if (rows := selection.ticket.subset.rows) is not None:
            offsets = self._start_row + self._manifest.row_offsets
            indices = indices[(offsets[indices] < rows[1]) & (offsets[indices + 1] > rows[0])]
        scan = self._engine.get_scan(selection.job, uses_arrow(row_filter))
        await ShardScan(
            scan,
            self._manifest,
            indices[~self._is_counted[indices]],
            self._start_row,
            partial(self._count_batch, request.ticket),
            request.suspects,
        ).run(selection.ticket.array)
        return merge_runs(await self._list_runs(scan, request.max_run_count), request.max_run_count)

    async def _count_batch(
        self, ticket: bytes, node: int, batch: ExtentBatch, indices: Indices
    ) -> BatchResult:
        if node == self._engine.context.config.node:
            response = await count_extents(self._engine, self._selection, batch)
        else:
            request = messages.CountExtentsRequest(ticket, batch)
            self._call_times[node] = time.monotonic()
            try:
                response = await self._engine.peers.call_node(node, messages.COUNT_EXTENTS, request)
            finally:
                self._call_times.pop(node, None)

        async def accept_sizes() -> None:
            self._sizes[indices] = np.frombuffer(response.sizes, np.int64).reshape(len(indices), -1)
            self._is_counted[np.delete(indices, response.report.missing)] = True

        return BatchResult(response.report, accept_sizes)

    async def _list_runs(self, scan: Scan, max_run_count: int) -> Words2D:
        indices = np.flatnonzero(self._sizes[:, SELECTED_ROWS])
        if not 0 < len(indices) <= max_run_count // _RUNS_PER_SPLIT_EXTENT:
            return self._sizes[indices]
        # With few extents, skew inside one of them would unbalance the receivers.
        batch = build_batch(self._manifest, indices, self._start_row)
        return await scan.run_task(partial(self._selection.split_runs, batch, self._sizes[indices]))

    def _list_pieces(self, request: CountRequest) -> tuple[Piece, ...]:
        row_counts = self._sizes[:, SELECTED_ROWS]
        limit = request.max_piece_count
        if limit is not None and np.count_nonzero(row_counts) > limit:
            return ()
        stops = row_counts.cumsum()
        stop = int(stops[-1]) if request.stop is None else request.stop
        is_listed = (row_counts > 0) & (stops > request.start) & (stops - row_counts < stop)
        if not len(indices := np.flatnonzero(is_listed)):
            return ()
        batch, pieces = build_batch(self._manifest, indices, self._start_row), []
        sign = partial(compute_object_tag, self._engine.context.signer, self._selection.ticket.id)
        for extent_id, index, tag, (row_count, logical_bytes, stored_bytes, fixed), nodes in zip(
            batch.ids,
            indices.tolist(),
            map(sign, batch.ids, batch.first_rows, batch.row_counts),
            self._sizes[indices].tolist(),
            self._manifest.holders[indices].tolist(),
            strict=True,
        ):
            rows = RowRange(extent_id, tag, 0, row_count)
            holders = tuple(node for node in nodes if node != NO_HOLDER)
            lineage = self._manifest.lineages[index]
            pieces.append(Piece(rows, logical_bytes, stored_bytes, holders, fixed, lineage))
        offset = int(stops[indices[0]] - row_counts[indices[0]])
        return select_pieces(pieces, request.start - offset, stop - offset)
