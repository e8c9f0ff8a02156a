"""Streams one version of an array from the holders of its extents."""

import os
import random
import time
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from itertools import accumulate

import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays import messages
from shardwire.arrays.messages import OpenReadRequest, ReadPinRequest, ReadPlan
from shardwire.client.batch_reader import ClosingReader
from shardwire.client.chunk_decoding import fetch_batches, has_kernels, import_kernels_if_due
from shardwire.client.dictionaries import DictionaryRestorer, hide_dictionaries
from shardwire.client.parallel import MAX_PENDING_BYTES, Item, Result, map_parallel
from shardwire.client.pinning import ReadPin, create_read_pin
from shardwire.client.session import Session
from shardwire.cluster.holder_errors import choose_error_type
from shardwire.errors import (
    ArrayNotFoundError,
    CorruptDataError,
    DataUnavailableError,
    InvalidRequestError,
)
from shardwire.model.foreign_metadata import remove_stale_metadata
from shardwire.model.metadata import generate_id
from shardwire.model.schema import deserialize_schema, get_null_size
from shardwire.model.subset import Subset
from shardwire.scan.chunks import MAX_CHUNK_RANGE_COUNT, ChunkRequest
from shardwire.scan.fetch import get_count_timeout, list_pieces
from shardwire.scan.holders import try_holders
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import get_piece_row_count, select_pieces
from shardwire.system.host_limits import count_cores

_FETCH_THREAD_COUNT = 12
_COUNT_THREAD_COUNT = 8
# Concurrent reads divide these. Hundreds of threads would only contend for the GIL.
_PROCESS_THREAD_COUNT = 64
_MIN_CHUNK_BYTES = 2 << 20
_MIN_CHUNK_PIECE_COUNT = 16
_MAX_CHUNK_ROW_COUNT = 1 << 21
_MIN_PENDING_CHUNK_COUNT = 6
# Only added or widened columns make an extent larger.
_MAX_WHOLE_PIECE_BYTES = 128 << 20
_MAX_SPLIT_BYTES = 16 << 20
# A read up to this size completes inside `open_reader`. Its first attempt takes no pin.
EAGER_READ_BYTES = 4 << 20
# Without progress, a read fails after this many attempts. Their delays sum to 3 to 5 s.
_MAX_ATTEMPT_COUNT = 6
_RETRY_DELAY_SECONDS = 0.05

_count_cores = cache(count_cores)
_running_scans: set[object] = set()
os.register_at_fork(after_in_child=_running_scans.clear)


class _VersionLostError(DataUnavailableError):
    """The version was deleted during the read, because it had no pin."""


def open_reader(session: Session, request: OpenReadRequest) -> pa.RecordBatchReader:
    import_kernels_if_due(is_new_read=True)
    request = replace(request, allowed_columns=session.allowed_columns)
    deadline, failed_id = time.monotonic() + session.timeout, None
    while True:
        plan = session.control.call(messages.OPEN_READ, request)
        try:
            return _start_reader(session, request, plan, is_retry=failed_id is not None)
        except (ArrayNotFoundError, _VersionLostError) as error:
            if request.version_id and plan.version_id == failed_id:
                raise ArrayNotFoundError(str(error)) from error
            # The grace period ended before the pin was taken. No row was returned, so start again.
            if time.monotonic() >= deadline:
                raise DataUnavailableError(f"cannot pin {request.array!r}: {error}") from error
            failed_id = plan.version_id


def _start_reader(
    session: Session, request: OpenReadRequest, plan: ReadPlan, is_retry: bool
) -> ClosingReader:
    scan = _Scan(session, replace(request, version_id=plan.version_id), plan)
    pin = create_read_pin(
        session, ReadPinRequest(request.array, plan.version_id, generate_id(), request.subset.keys)
    )
    batches: Iterator[pa.RecordBatch] = scan.iterate_batches()
    try:
        is_eager = _measure_plan(plan, scan.row_bytes) <= EAGER_READ_BYTES
        if needs_pin := not pin.is_held and (is_retry or not is_eager):
            pin.acquire()
        if is_eager:
            batches = iter(list(batches))
            pin.release()
        elif needs_pin:
            session.lease.renew()
    except BaseException:
        pin.release()
        raise
    stream = _BatchStream(batches, pin)
    return ClosingReader(scan.schema, stream, stream.close)


def _measure_plan(plan: ReadPlan, row_bytes: int) -> int:
    """Estimate the Arrow size of the shards that may have selected rows."""
    return sum(
        max(signed.shard.logical_bytes, row_bytes * signed.shard.row_count)
        for index, signed in enumerate(plan.shards)
        if index not in plan.excluded_indices
    )


class _BatchStream(Iterator[pa.RecordBatch]):
    """Releases the pin when it ends. An error repeats, so it never looks like the last row."""

    def __init__(self, batches: Iterator[pa.RecordBatch], pin: ReadPin) -> None:
        self._batches = batches
        self._pin = pin
        self._error: BaseException | None = None
        weakref.finalize(self, pin.release_in_background).atexit = False

    def __next__(self) -> pa.RecordBatch:
        if self._error is not None:
            raise self._error
        try:
            return next(self._batches)
        except BaseException as error:
            self._error = None if isinstance(error, StopIteration) else error
            self._pin.release()
            raise

    def close(self) -> None:
        self._error = InvalidRequestError("the reader is closed")
        self._batches = iter(())
        self._pin.release()


class _Scan:
    """Fetches chunks in parallel and in row order. After a failure it resumes from its position."""

    def __init__(self, session: Session, request: OpenReadRequest, plan: ReadPlan) -> None:
        self._session = session
        self._request = request
        self._set_plan(plan)
        schema = deserialize_schema(plan.schema)
        schema = remove_stale_metadata(schema)
        self.schema = hide_dictionaries(schema)
        # A null vector has its full size in Arrow, although it has almost no logical bytes.
        self.row_bytes = sum(map(get_null_size, self.schema.types))
        self._restorer = DictionaryRestorer(schema)
        self._failure_count = 0
        # The shard that is being read, and how many of its selected rows were yielded.
        self._shard_index = 0
        self._row_index = 0
        self._yielded_row_count = 0
        self._may_have_split = False

    def iterate_batches(self) -> Generator[pa.RecordBatch, None, None]:
        progress_time, is_empty, token = time.monotonic(), True, object()
        while True:
            try:
                _running_scans.add(token)
                for batch in self._resume_batches():
                    yield from self._restorer.order_batch(batch)
                    self._failure_count, progress_time, is_empty = 0, time.monotonic(), False
                if is_empty:
                    yield from self._restorer.list_empty_batches(self.schema)
                return
            except DataUnavailableError:
                self._failure_count += 1
                if self._awaits_repair():
                    self._failure_count = min(self._failure_count, _MAX_ATTEMPT_COUNT // 2)
                is_timed_out = time.monotonic() - progress_time >= self._session.timeout
                if is_timed_out or self._failure_count >= _MAX_ATTEMPT_COUNT:
                    raise
            finally:
                _running_scans.discard(token)
            time.sleep(_RETRY_DELAY_SECONDS * 2**self._failure_count * random.uniform(1, 1.5))
            self._refresh_plan()

    def _awaits_repair(self) -> bool:
        """Return whether a live node has an earlier manifest, which may replace a lost one."""
        live_nodes = {member.node for member in self._plan.members if member.is_alive}
        copies = (copy for each in self._plan.shards for copy in each.shard.earlier_manifests)
        return any(node in live_nodes for node, _ in copies)

    def _set_plan(self, plan: ReadPlan) -> None:
        self._plan = plan
        self._addresses = {member.node: member.address for member in plan.members}
        self._suspects = self._session.list_suspects(plan.members)

    def _refresh_plan(self) -> None:
        """Learn the holders that repair has added, and the nodes that have failed or returned."""
        try:
            with suppress(DataUnavailableError):
                self._replace_plan(self._session.control.call(messages.OPEN_READ, self._request))
        except ArrayNotFoundError as error:
            raise _VersionLostError(f"the read lost its pin: {error}") from error

    def _replace_plan(self, plan: ReadPlan) -> None:
        """A transfer that loses a receiver after its commit splits that receiver's shard."""
        if len(plan.shards) != len(self._plan.shards):
            start_row = _list_start_rows(self._plan)[self._shard_index]
            self._shard_index = _list_start_rows(plan).index(start_row)
            self._may_have_split = True
        self._set_plan(plan)

    def _skip_yielded_shards(self) -> None:
        """After a split, the rows that were yielded from one shard can span several."""
        while self._may_have_split and self._row_index:
            row_count = sum(map(get_piece_row_count, self._list_pieces(self._shard_index, 0)))
            if self._row_index < row_count:
                break
            self._shard_index += 1
            self._row_index -= row_count
        self._may_have_split = False

    def _resume_batches(self) -> Iterator[pa.RecordBatch]:
        self._skip_yielded_shards()
        shards = self._plan.shards
        starts = [
            (index, self._row_index if index == self._shard_index else 0)
            for index in range(self._shard_index, len(shards))
            if shards[index].shard.row_count and index not in self._plan.excluded_indices
        ]
        share = _PROCESS_THREAD_COUNT // max(1, len(_running_scans))
        piece_lists = _map_in_threads(
            lambda s: self._list_pieces(*s), starts, min(share, _COUNT_THREAD_COUNT)
        )
        chunks = (
            (index, pieces)
            for (index, _), shard_pieces in zip(
                starts, self._limit_pieces(piece_lists), strict=False
            )
            for pieces in _coalesce_pieces(self._resize_pieces(shard_pieces), len(starts))
        )
        results = _map_in_threads(
            self._fetch_chunk, chunks, min(share, _FETCH_THREAD_COUNT), _measure_chunk
        )
        for index, batches in results:
            import_kernels_if_due(is_new_read=False)
            if index != self._shard_index:
                self._shard_index, self._row_index = index, 0
            for batch in batches:
                self._row_index += batch.num_rows
                self._yielded_row_count += batch.num_rows
                yield batch

    def _limit_pieces(self, piece_lists: Iterator[Sequence[Piece]]) -> Iterator[Sequence[Piece]]:
        """Omit the rows past the limit, on which a computed column may fail."""
        if (limit := self._request.subset.limit) is None:
            yield from piece_lists
            return
        limit -= self._yielded_row_count
        while limit > 0 and (pieces := next(piece_lists, None)) is not None:
            yield select_pieces(pieces, 0, limit)
            limit -= sum(map(get_piece_row_count, pieces))

    def _list_pieces(self, shard_index: int, start: int) -> Sequence[Piece]:
        signed = self._plan.shards[shard_index]
        try:
            pieces = list_pieces(
                self._session.data,
                self._addresses,
                self._plan.ticket,
                signed,
                start=start,
                suspects=self._suspects,
                failure_count=self._failure_count,
            )
            row_count = start + sum(map(get_piece_row_count, pieces))
            has_all_rows = self._request.where is None and self._request.subset == Subset()
            if has_all_rows and row_count != signed.shard.row_count:
                raise CorruptDataError(f"its manifest lists {row_count} rows")
        except DataUnavailableError as error:
            raise self._build_shard_error(shard_index, error) from error
        return pieces

    def _resize_pieces(self, pieces: Sequence[Piece]) -> list[Piece]:
        """Split the pieces that are too large in Arrow, or for a node to decode."""
        resized = []
        for piece in pieces:
            byte_count = self.row_bytes * get_piece_row_count(piece)
            if byte_count > piece.logical_bytes:
                resized += _split_piece(replace(piece, logical_bytes=byte_count))
            elif has_kernels() and piece.logical_bytes <= _MAX_WHOLE_PIECE_BYTES:
                resized.append(piece)
            else:
                resized += _split_piece(piece)
        return resized

    def _fetch_chunk(self, chunk: tuple[int, list[Piece]]) -> tuple[int, list[pa.RecordBatch]]:
        shard_index, pieces = chunk
        try:
            return shard_index, list(map(self._restorer.restore_batch, self._fetch_pieces(pieces)))
        except DataUnavailableError as error:
            raise self._build_shard_error(shard_index, error) from error

    def _fetch_pieces(self, pieces: list[Piece]) -> list[pa.RecordBatch]:
        request = ChunkRequest(self._plan.ticket, tuple(piece.rows for piece in pieces))
        addresses, suspects = self._addresses, self._suspects
        holders = [
            node
            for node in pieces[0].holders
            if node in addresses
            and all(node in piece.holders for piece in pieces)
            and (len(pieces) == 1 or node not in suspects)
        ]
        timeout = min(get_count_timeout(self._failure_count), self._session.timeout)

        def fetch_from(node: int) -> list[pa.RecordBatch]:
            return fetch_batches(self._session.data, addresses[node], request, self.schema, timeout)

        try:
            return try_holders(holders, suspects, fetch_from)
        except DataUnavailableError:
            if len(pieces) == 1:
                raise
        return [batch for piece in pieces for batch in self._fetch_pieces([piece])]

    def _build_shard_error(self, shard_index: int, cause: Exception) -> DataUnavailableError:
        start, stop = _list_start_rows(self._plan)[shard_index : shard_index + 2]
        return choose_error_type([cause])(
            f"cannot read the shard with rows [{start}, {stop}) "
            f"of array {self._request.array!r}: {cause}"
        )


def _map_in_threads(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    thread_count: int,
    measure_item: Callable[[Item], float] = lambda item: 0,
) -> Iterator[Result]:
    if thread_count > 1:
        return map_parallel(function, items, thread_count, measure_item)
    return map(function, items)


def _measure_chunk(chunk: tuple[int, list[Piece]]) -> int:
    return sum(piece.logical_bytes for piece in chunk[1])


def _list_start_rows(plan: ReadPlan) -> list[int]:
    row_counts = (signed.shard.row_count for signed in plan.shards)
    return list(accumulate(row_counts, initial=plan.start_row))


def _split_piece(piece: Piece) -> list[Piece]:
    row_count = get_piece_row_count(piece)
    step = max(1, _MAX_SPLIT_BYTES * row_count // max(piece.logical_bytes, 1))
    starts = range(0, row_count, step)
    return [piece.slice_rows(start, min(start + step, row_count)) for start in starts]


def _coalesce_pieces(pieces: Sequence[Piece], shard_count: int) -> Iterator[list[Piece]]:
    """Group consecutive pieces that have the same first holder.

    A request costs about 4 ms of CPU, so chunks are as large as possible while all cores are busy.
    """
    core_count = _count_cores() / max(1, len(_running_scans))
    parallel_count = max(1, min(2 * core_count, _FETCH_THREAD_COUNT))
    share = shard_count / parallel_count
    target_bytes = min(
        max(share * sum(piece.logical_bytes for piece in pieces), _MIN_CHUNK_BYTES),
        MAX_PENDING_BYTES / max(parallel_count, _MIN_PENDING_CHUNK_COUNT),
    )
    # A sender's work follows the extents that it reads, however few rows they contribute.
    max_count = min(max(share * len(pieces), _MIN_CHUNK_PIECE_COUNT), MAX_CHUNK_RANGE_COUNT)
    chunk: list[Piece] = []
    logical_bytes = row_count = 0
    for piece in pieces:
        if chunk and (
            logical_bytes + piece.logical_bytes / 2 > target_bytes
            or len(chunk) >= max_count
            or row_count + get_piece_row_count(piece) > _MAX_CHUNK_ROW_COUNT
            or piece.holders[0] != chunk[0].holders[0]
        ):
            yield chunk
            chunk, logical_bytes, row_count = [], 0, 0
        chunk.append(piece)
        logical_bytes += piece.logical_bytes
        row_count += get_piece_row_count(piece)
    if chunk:
        yield chunk
