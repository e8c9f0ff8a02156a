"""Computes what a receiver stores for groups of pieces, by building and discarding them."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from itertools import groupby

import numpy as np

from shardwire.encoding import SIZE, gather_chunk
from shardwire.manifest.bounds import BOUND_DTYPE
from shardwire.scan.chunks import ChunkRequest
from shardwire.scan.engine import ScanEngine
from shardwire.scan.groups import Extents, list_groups, merge_group
from shardwire.scan.holders import try_holders
from shardwire.scan.messages import COUNT_POLL_SECONDS, CountResponse, Piece, RowRange
from shardwire.scan.pieces import get_piece_row_count, get_source_row_count
from shardwire.scan.receiving import fetch_chunks
from shardwire.scan.selection import Selection
from shardwire.scan.spans import choose_parity_bytes
from shardwire.store.ranges import round_up
from shardwire.store.segment import PAGE_BYTES

# In a manifest: an extent without its column bounds, and a span of its provenance.
_MANIFEST_ENTRY_BYTES, _SPAN_BYTES = 160, 80


class GroupSizer:
    """Only a poll starts work, so an abandoned sizer stops, and a failed one resumes."""

    def __init__(
        self,
        engine: ScanEngine,
        selection: Selection,
        ticket: bytes,
        list_pieces: Callable[[], Sequence[Piece]],
    ) -> None:
        self._engine = engine
        self._selection = selection
        self._ticket = ticket
        self._pending = asyncio.wrap_future(
            selection.job.submit_task(lambda: deque(list_groups(list_pieces())))
        )
        self._tasks: set[asyncio.Task[None]] = set()
        self._error: Exception | None = None
        self._stored_bytes = 0
        self._has_progressed = False
        # A fetch blocks a thread of the event loop's pool.
        self._fetch_lock = asyncio.Lock()

    async def poll_size(self, max_stored_bytes: int) -> CountResponse:
        """The response is complete once all groups are sized, or exceed `max_stored_bytes`."""
        loop, job = asyncio.get_running_loop(), self._selection.job
        deadline = loop.time() + COUNT_POLL_SECONDS
        if not (await asyncio.wait([self._pending], timeout=COUNT_POLL_SECONDS))[0]:
            return CountResponse(False)
        pending = self._pending.result()
        while (pending or self._tasks) and self._stored_bytes <= max_stored_bytes:
            if (error := self._error) is not None:
                self._error = None
                raise error
            if (timeout := deadline - loop.time()) <= 0:
                has_progressed, self._has_progressed = self._has_progressed, False
                return CountResponse(False, is_progressing=has_progressed or job.is_busy)
            while pending and len(self._tasks) < job.scheduler.thread_count:
                task = loop.create_task(self._add_group(pending.popleft()))
                task.add_done_callback(self._tasks.remove)
                self._tasks.add(task)
            await asyncio.wait(self._tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        return CountResponse(True, grouped_bytes=self._stored_bytes)

    async def _add_group(self, pieces: list[Piece]) -> None:
        remote: dict[RowRange, Extents] = {}
        try:
            async with self._fetch_lock:
                for piece in pieces:
                    if not self._engine.context.store.contains(piece.rows.extent_id):
                        arguments = (piece, self._engine.peers.list_suspects())
                        remote[piece.rows] = await asyncio.to_thread(self._fetch_piece, *arguments)
                        self._has_progressed = True
            measure_group = partial(self._measure_group, pieces, remote)
            stored_bytes = await asyncio.wrap_future(self._selection.job.submit_task(measure_group))
        except Exception as error:
            self._pending.result().append(pieces)
            self._error = error
        else:
            self._stored_bytes += stored_bytes
            self._has_progressed = True

    def _fetch_piece(self, piece: Piece, suspects: set[int]) -> Extents:
        context, request = self._engine.context, ChunkRequest(self._ticket, (piece.rows,))
        [chunk] = try_holders(
            piece.holders,
            suspects,
            lambda node: fetch_chunks(context.rpc, context.directory.get_address(node), request),
        )
        return chunk.table, chunk.header.content.row_counts

    def _measure_group(self, pieces: list[Piece], remote: dict[RowRange, Extents]) -> int:
        chunks: list[Extents] = []
        for is_remote, run in groupby((piece.rows for piece in pieces), remote.__contains__):
            ranges = list(run)
            if is_remote:
                chunks += [remote[rows] for rows in ranges]
                continue
            bounds = np.array([(rows.start, rows.stop) for rows in ranges], np.int64)
            with self._selection.lease_ranges(ranges) as lease:
                table, selections = lease.table, lease.select_ranges(ranges)
                projected = self._selection.projection.project_pieces(table, selections, bounds)
                chunks.append(gather_chunk(*projected, merges_pieces=False))
        table, _ = merge_group(chunks)
        extent_count, column_count, _ = table.entries.shape
        span_count = sum(min(len(p.lineage) or 1, get_piece_row_count(p)) for p in pieces)
        entry_bytes = _MANIFEST_ENTRY_BYTES + column_count * BOUND_DTYPE.itemsize
        manifest_bytes = extent_count * entry_bytes + span_count * _SPAN_BYTES
        sizes = table.entries[..., SIZE].sum(axis=1).tolist()
        if self._selection.load_filter() is not None:
            manifest_bytes += sum(
                choose_parity_bytes(get_source_row_count(each), each.stored_bytes)
                for each in pieces
            )
        # Replication writes a second manifest.
        return int(sum(round_up(size, PAGE_BYTES) for size in sizes) + 2 * manifest_bytes)
