"""Counts the selected rows of a shard, using other holders for extents that are not local."""

import threading
import time
from array import array
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from itertools import accumulate, islice
from operator import length_hint

from shardwire.arrays.manifests import load_manifest
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError
from shardwire.model import Extent
from shardwire.scan.fetch import get_count_timeout
from shardwire.scan.messages import (
    COUNT_EXTENTS,
    COUNT_POLL_SECONDS,
    CountExtentsRequest,
    CountRequest,
    CountResponse,
    Piece,
    RowRange,
    Size,
)
from shardwire.scan.pieces import merge_runs, slice_pieces
from shardwire.scan.selection import Selection
from shardwire.scan.tickets import compute_object_tag

_BATCH_EXTENT_COUNT = 64
# Fewer extents than this do not repay the start of another thread.
_MIN_THREAD_EXTENT_COUNT = 16
# Other transfers' chunks interleave with a long count after this time.
_TIME_SLICE_SECONDS = 0.05
_MAX_RUN_COUNT = 64
_MAX_SPLIT_EXTENT_COUNT = 8
_MAX_REMOTE_CALL_COUNT = 16


class ShardCounter:
    """One shard's count under one ticket. A failed count resumes on the next request."""

    def __init__(self, context: WorkerContext, selection: Selection) -> None:
        self._context = context
        self._selection = selection
        self._lock = threading.Lock()
        self._result: Future[None] | None = None
        self._extents: Sequence[Extent] = ()
        # One for each extent. None until it is counted.
        self._sizes: list[Size | None] = []
        self._scanned_count = self._piece_count = 0
        # The position of each extent's first row among the shard's selected rows.
        self._offsets: Sequence[int] = (0,)
        self._runs: tuple[Size, ...] = ()
        self._failure_count = 0
        self._progress_time = time.monotonic()

    def poll_count(self, request: CountRequest) -> CountResponse:
        with self._lock:
            if self._result is None:
                self._result = Future()
                threading.Thread(
                    target=self._run, args=(request, self._result), daemon=True
                ).start()
            result = self._result
        is_complete = bool(wait([result], COUNT_POLL_SECONDS).done)
        idle_seconds = time.monotonic() - self._progress_time
        if not is_complete:
            return CountResponse(False, self._scanned_count, idle_seconds=idle_seconds)
        if error := result.exception():
            with self._lock:
                if self._result is result:
                    self._result = None
                    self._failure_count += 1
            raise error
        limit = request.max_piece_count
        pieces: tuple[Piece, ...] = ()
        if limit is None or self._piece_count <= limit:
            pieces = slice_pieces(self._offsets, self._build_piece, request.start, request.stop)
        return CountResponse(True, self._scanned_count, self._runs, pieces, idle_seconds)

    def _build_piece(self, index: int) -> Piece:
        extent, size = self._extents[index], self._sizes[index]
        assert size is not None
        tag = compute_object_tag(self._context.signer, self._selection.ticket.id, extent.id)
        rows = RowRange(extent.id, tag, 0, size.row_count)
        return Piece(rows, size.logical_bytes, size.stored_bytes, extent.holders)

    def _run(self, request: CountRequest, result: Future[None]) -> None:
        try:
            self._extents = load_manifest(self._context, request.shard.shard)
            self._sizes = self._sizes or [None] * len(self._extents)
            self._count_local_extents()
            self._count_remote_extents(request.ticket, set(request.suspects))
            self._summarize_sizes()
        except Exception as error:
            result.set_exception(error)
        else:
            result.set_result(None)

    def _summarize_sizes(self) -> None:
        sizes = [size for size in self._sizes if size is not None]
        row_counts = [size.row_count for size in sizes]
        self._offsets = array("q", accumulate(row_counts, initial=0))
        self._piece_count = len(sizes) - row_counts.count(0)
        if self._piece_count <= _MAX_SPLIT_EXTENT_COUNT:
            # With few extents, skew inside one of them would unbalance the receivers.
            sizes = [
                run
                for extent, size in zip(self._extents, sizes, strict=True)
                if size.row_count
                for run in self._selection.split_run(extent.id, size)
            ]
        self._runs = merge_runs(sizes, _MAX_RUN_COUNT)

    def _list_uncounted(self) -> Sequence[int]:
        if not self._scanned_count:
            return range(len(self._sizes))
        return [index for index, size in enumerate(self._sizes) if size is None]

    def _count_local_extents(self) -> None:
        ticket, core_count = self._selection.ticket, self._context.config.core_count
        job = self._context.scheduler.get_job(ticket.holder, ticket.id)
        # The threads share this iterator.
        indices = iter(self._list_uncounted())
        thread_count = min(core_count, length_hint(indices) // _MIN_THREAD_EXTENT_COUNT)
        count_slice = partial(self._count_time_slice, indices)
        futures = [job.submit_task(count_slice) for _ in range(thread_count - 1)]
        # A small count must not queue behind bulk work, so this thread takes the first batch.
        first_batch = islice(indices, _BATCH_EXTENT_COUNT)
        try:
            while self._count_time_slice(first_batch):
                pass
        finally:
            wait([future for future in futures if not future.cancel()])
        for future in futures:
            if not future.cancelled():
                future.result()
        while length_hint(indices):
            for future in [job.submit_task(count_slice) for _ in range(core_count)]:
                future.result()

    def _count_time_slice(self, indices: Iterator[int]) -> bool:
        """Count the local extents among `indices`. Return whether the time ran out first."""
        node, end_time = self._context.config.node, time.monotonic() + _TIME_SLICE_SECONDS
        counted_indices, sizes, is_expired = [], [], False
        for index in indices:
            extent = self._extents[index]
            if node in extent.holders:
                counted_indices.append(index)
                sizes.append(self._selection.count_extent(extent.id))
                if is_expired := time.monotonic() > end_time:
                    break
        self._record_sizes(counted_indices, sizes)
        return is_expired

    def _count_remote_extents(self, ticket: bytes, suspects: Collection[int]) -> None:
        context = self._context

        def is_suspect(node: int) -> bool:
            return node in suspects or not context.directory.is_alive(node)

        def count_on_node(node: int, indices: list[int]) -> None:
            for start in range(0, len(indices), _BATCH_EXTENT_COUNT):
                batch = indices[start : start + _BATCH_EXTENT_COUNT]
                try:
                    response, _ = context.rpc.call(
                        context.directory.get_address(node),
                        COUNT_EXTENTS,
                        CountExtentsRequest(ticket, tuple(self._extents[i].id for i in batch)),
                        timeout=get_count_timeout(self._failure_count),
                    )
                except DataUnavailableError:
                    return
                self._record_sizes(batch, response.sizes)

        untried = {
            index: sorted(set(self._extents[index].holders) - {context.config.node}, key=is_suspect)
            for index in self._list_uncounted()
        }
        while indices := [index for index in untried if self._sizes[index] is None]:
            assignments = defaultdict(list)
            for index in indices:
                if not untried[index]:
                    raise self._build_loss_error(index)
                assignments[untried[index].pop(0)].append(index)
            with ThreadPoolExecutor(_MAX_REMOTE_CALL_COUNT) as pool:
                list(pool.map(count_on_node, assignments, assignments.values()))

    def _record_sizes(self, indices: Sequence[int], sizes: Sequence[Size | None]) -> None:
        with self._lock:
            earlier_count = self._scanned_count
            for index, size in zip(indices, sizes, strict=True):
                self._sizes[index] = size
                self._scanned_count += size is not None
            if self._scanned_count > earlier_count:
                self._progress_time = time.monotonic()

    def _build_loss_error(self, index: int) -> DataUnavailableError:
        extent = self._extents[index]
        start = sum(other.row_count for other in self._extents[:index])
        return DataUnavailableError(
            f"shard rows [{start}, {start + extent.row_count}) of array "
            f"{self._selection.ticket.array!r} are unreachable or lost on all their holders, "
            f"nodes {list(extent.holders)}"
        )
