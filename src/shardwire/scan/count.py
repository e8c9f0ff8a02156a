"""Counts the selected rows of a shard, using other holders for extents that are not local."""

import threading
import time
from collections import defaultdict
from collections.abc import Collection, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait

from msgspec.structs import replace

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
from shardwire.scan.pieces import merge_runs, select_pieces
from shardwire.scan.selection import Selection
from shardwire.scan.tickets import compute_object_tag

_BATCH_EXTENT_COUNT = 64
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
        self._sizes: dict[str, Size] = {}
        self._pieces: list[Piece] = []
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
            return CountResponse(False, len(self._sizes), idle_seconds=idle_seconds)
        if error := result.exception():
            with self._lock:
                if self._result is result:
                    self._result = None
                    self._failure_count += 1
            raise error
        limit = request.max_piece_count
        is_listed = limit is None or len(self._pieces) <= limit
        pieces = select_pieces(self._pieces, request.start, request.stop) if is_listed else ()
        return CountResponse(
            True, len(self._sizes), self._runs, tuple(map(self._sign_piece, pieces)), idle_seconds
        )

    def _sign_piece(self, piece: Piece) -> Piece:
        rows = piece.rows
        tag = compute_object_tag(self._context.signer, self._selection.ticket.id, rows.extent_id)
        return replace(piece, rows=replace(rows, tag=tag))

    def _build_pieces(self) -> list[Piece]:
        return [
            Piece(
                RowRange(extent.id, b"", 0, size.row_count),
                size.logical_bytes,
                size.stored_bytes,
                extent.holders,
            )
            for extent in self._extents
            if (size := self._sizes[extent.id]).row_count
        ]

    def _run(self, request: CountRequest, result: Future[None]) -> None:
        try:
            self._extents = load_manifest(self._context, request.shard.shard)
            self._count_local_extents()
            self._count_remote_extents(request.ticket, set(request.suspects))
            self._pieces = self._build_pieces()
            self._runs = merge_runs(self._list_runs(), _MAX_RUN_COUNT)
        except Exception as error:
            result.set_exception(error)
        else:
            result.set_result(None)

    def _list_runs(self) -> list[Size]:
        selected = [piece.rows.extent_id for piece in self._pieces]
        if len(selected) > _MAX_SPLIT_EXTENT_COUNT:
            return [self._sizes[extent_id] for extent_id in selected]
        # With few extents, skew inside one of them would unbalance the receivers.
        return [run for i in selected for run in self._selection.split_run(i, self._sizes[i])]

    def _list_uncounted(self) -> list[Extent]:
        return [extent for extent in self._extents if extent.id not in self._sizes]

    def _count_local_extents(self) -> None:
        def count_batch(extent_ids: Sequence[str]) -> None:
            self._record_sizes(extent_ids, [self._selection.count_extent(i) for i in extent_ids])

        config = self._context.config
        batches = _split_batches([e.id for e in self._list_uncounted() if config.node in e.holders])
        if len(batches) == 1:
            # A small count must not queue behind bulk work.
            count_batch(batches[0])
            return
        # One batch per core at a time lets other transfers' chunks interleave in the pool.
        for index in range(0, len(batches), config.core_count):
            group = batches[index : index + config.core_count]
            list(self._context.bulk_pool.map(count_batch, group))

    def _count_remote_extents(self, ticket: bytes, suspects: Collection[int]) -> None:
        context = self._context

        def is_suspect(node: int) -> bool:
            return node in suspects or not context.directory.is_alive(node)

        def count_on_node(node: int, extent_ids: list[str]) -> None:
            for batch in _split_batches(extent_ids):
                try:
                    response, _ = context.rpc.call(
                        context.directory.get_address(node),
                        COUNT_EXTENTS,
                        CountExtentsRequest(ticket, batch),
                        timeout=get_count_timeout(self._failure_count),
                    )
                except DataUnavailableError:
                    return
                self._record_sizes(batch, response.sizes)

        untried = {
            extent: sorted(set(extent.holders) - {context.config.node}, key=is_suspect)
            for extent in self._list_uncounted()
        }
        while extents := [extent for extent in untried if extent.id not in self._sizes]:
            assignments = defaultdict(list)
            for extent in extents:
                if not untried[extent]:
                    raise self._build_loss_error(extent)
                assignments[untried[extent].pop(0)].append(extent.id)
            with ThreadPoolExecutor(_MAX_REMOTE_CALL_COUNT) as pool:
                list(pool.map(count_on_node, assignments, assignments.values()))

    def _record_sizes(self, extent_ids: Sequence[str], sizes: Sequence[Size | None]) -> None:
        for extent_id, size in zip(extent_ids, sizes, strict=True):
            if size is not None:
                self._sizes[extent_id] = size
                self._progress_time = time.monotonic()

    def _build_loss_error(self, extent: Extent) -> DataUnavailableError:
        start = sum(other.row_count for other in self._extents[: self._extents.index(extent)])
        return DataUnavailableError(
            f"shard rows [{start}, {start + extent.row_count}) of array "
            f"{self._selection.ticket.array!r} are unreachable or lost on all their holders, "
            f"nodes {list(extent.holders)}"
        )


def _split_batches(extent_ids: list[str]) -> list[tuple[str, ...]]:
    return [
        tuple(extent_ids[index : index + _BATCH_EXTENT_COUNT])
        for index in range(0, len(extent_ids), _BATCH_EXTENT_COUNT)
    ]
