"""Pulls one part into the local store."""

from __future__ import annotations

import logging
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

from shardwire.context import WorkerContext
from shardwire.encoding import Block, get_logical_bytes
from shardwire.errors import CorruptDataError, DataUnavailableError, ShardwireError
from shardwire.manifest.storage import save_manifest
from shardwire.model import Shard, generate_id
from shardwire.rpc.data_client import CallHandle
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.fetch import fetch_chunk, list_pieces
from shardwire.scan.messages import ChunkHeader, ChunkRequest, Piece
from shardwire.scan.pieces import get_piece_row_count, select_pieces
from shardwire.scan.tuning import ChunkSample
from shardwire.store import Allocation
from shardwire.transfer.receiver.hedging import Activity, HedgePolicy
from shardwire.transfer.receiver.ledger import (
    LedgerEntry,
    encode_entry,
    list_part_extents,
    load_ledger,
)
from shardwire.transfer.receiver.messages import PartStatus, ReceiveRequest, SourceRange
from shardwire.transfer.receiver.scheduler import ChunkScheduler, Fetch, build_tasks
from shardwire.transfer.receiver.streams import StreamCounts, StreamPool

logger = logging.getLogger(__name__)

_FETCH_TIMEOUT_SECONDS = 10.0
_TICK_SECONDS = 0.05
_RETRY_SECONDS = 0.2
_MAX_LISTING_THREAD_COUNT = 16


@dataclass
class _Stream:
    handle: CallHandle
    activity: Activity
    effort: int
    # The link clock's time when the header arrived.
    header_time: float | None = None


class PartJob:
    """The stream pool's lock guards all mutable state."""

    def __init__(
        self,
        context: WorkerContext,
        pool: StreamPool,
        request: ReceiveRequest,
        predecessor: PartJob | None,
    ) -> None:
        self.request = request
        self.finished = threading.Event()
        self._context = context
        self._pool = pool
        self._addresses = {address.node: address for address in request.addresses}
        self.tuner = pool.get_tuner(request.source_cluster)
        # Taken before the pool's lock. A seal makes system calls, which must not delay scheduling.
        self._seal_lock = threading.Lock()
        self._hedge_policy = HedgePolicy()
        self._scheduler: ChunkScheduler | None = None
        self._streams: dict[Fetch, _Stream] = {}
        self._entries: list[LedgerEntry] = []
        self._streaming_ended = threading.Event()
        # Slow start: if all streams began together, the link would idle while they all compress.
        self._stream_limit = max(1, context.config.core_count // 2)
        self._is_stopped = self._has_failed_since_seal = False
        self._shard: Shard | None = None
        self._fault: str | None = None
        self._progress_time: float | None = None
        self._row_count = self._sealed_wire_bytes = self._peak_stream_count = 0
        self._peak_received_bytes = 0
        self._resent_bytes: int = predecessor._resent_bytes if predecessor else 0
        self._scanned_counts: Counter[SourceRange] = Counter()
        self._sender_bytes: Counter[int] = Counter()
        threading.Thread(target=self._run, daemon=True).start()

    def stop(self) -> None:
        """End the job. It seals nothing after this returns."""
        with self._seal_lock, self._pool.lock:
            self._is_stopped = True
            for stream in self._streams.values():
                stream.handle.abort()
        self._streaming_ended.set()
        self.finished.set()

    def is_intact(self) -> bool:
        """Return whether the part is complete, and the store has discarded no corrupt extent."""
        contains = self._context.store.contains
        return self._shard is not None and all(contains(e.extent_id) for e in self._entries)

    def get_status(self) -> PartStatus:
        with self._pool.lock:
            return PartStatus(
                incarnation=self._context.store.incarnation,
                row_count=self._row_count,
                wire_bytes=self._sealed_wire_bytes + self._resent_bytes,
                resent_bytes=self._resent_bytes,
                peak_stream_count=self._peak_stream_count,
                sender_bytes=dict(self._sender_bytes),
                idle_seconds=self._progress_time and time.monotonic() - self._progress_time,
                fault=self._fault,
                shard=self._shard,
            )

    def count_streams(self) -> StreamCounts:
        active = [fetch.is_contended for fetch in self._streams if not fetch.is_hedged]
        return StreamCounts(len(self._streams), len(active), active.count(False))

    def start_stream(self) -> Callable[[], None] | None:
        if self._is_stopped or self._scheduler is None:
            return None
        if self.count_streams().active >= self._stream_limit:
            return None
        now = time.monotonic()
        fetch = self._scheduler.start_fetch(now, self.tuner.chunk_bytes, self.tuner.keeps_extents)
        if fetch is None:
            return None
        handle = CallHandle(receive_window_bytes=self.tuner.window_bytes)
        # The retry bypasses the wire codecs, so that a defect in them costs only time.
        is_retry = any(task.has_failed_verification for task in fetch.tasks)
        effort = 0 if is_retry else self.tuner.effort
        stream = self._streams[fetch] = _Stream(handle, Activity(now, now), effort)
        self.tuner.record_request()
        self._peak_stream_count = max(self._peak_stream_count, len(self._streams))
        return partial(self._run_fetch, self._scheduler, fetch, stream)

    def _run(self) -> None:
        failure_count = 0
        while not self.finished.is_set():
            try:
                if self._scheduler is None:
                    self._stream_rows(failure_count)
                if self._is_stopped:
                    return
                part = self.request.part
                extents = list_part_extents(self._entries, part)
                # Replication copies the manifest later, together with the extents.
                intent_id = self.request.fence.intent_id
                self._shard = save_manifest(self._context, intent_id, part.node, extents, 1)
                self.finished.set()
            except Exception as error:
                self._record_fault(error)
                if not isinstance(error, ShardwireError):
                    # The scheduler's state is suspect. The next poll resumes from the ledger.
                    time.sleep(_RETRY_SECONDS)
                    self.stop()
                failure_count += 1
                self.finished.wait(_RETRY_SECONDS)

    def _stream_rows(self, failure_count: int) -> None:
        request, part = self.request, self.request.part
        entries = load_ledger(self._context.store, request.fence.intent_id, part)
        with self._pool.lock:
            self._entries = entries
            self._row_count = sum(entry.stop - entry.start for entry in entries)
            self._sealed_wire_bytes = sum(entry.wire_bytes for entry in entries)
        if self._row_count == part.stop - part.start:
            return
        sealed_ranges = [(entry.start, entry.stop) for entry in entries]
        tasks = build_tasks(part.start, self._list_pieces(failure_count), sealed_ranges)
        self._scheduler = ChunkScheduler(
            tasks, request.suspects, time.monotonic(), request.is_sender_bound
        )
        with self._pool.attach_job(self):
            while not self._streaming_ended.wait(_TICK_SECONDS):
                with self._pool.lock:
                    self._hedge_slow_fetches(self._scheduler)
                    self._record_partial_progress()
                    self._stream_limit += 1
                    self._pool.start_streams()

    def _list_pieces(self, failure_count: int) -> list[Piece]:
        def list_source(source: SourceRange) -> tuple[Piece, ...]:
            pieces = select_pieces(source.shard_pieces, source.start, source.stop) or list_pieces(
                self._context.rpc,
                self._addresses,
                self.request.ticket,
                source.shard,
                start=source.start,
                stop=source.stop,
                suspects=set(self.request.suspects),
                failure_count=failure_count,
                record_progress=partial(self._record_scan, source),
            )
            row_count, expected = sum(map(get_piece_row_count, pieces)), source.stop - source.start
            if row_count != expected:
                raise CorruptDataError(f"the source listed {row_count} rows; {expected=}")
            return pieces

        sources = self.request.sources
        with ThreadPoolExecutor(_MAX_LISTING_THREAD_COUNT) as executor:
            needs_calls = not all(source.shard_pieces for source in sources)
            listings = (
                executor.map(list_source, sources) if needs_calls else map(list_source, sources)
            )
            return [piece for pieces in listings for piece in pieces]

    def _record_scan(self, source: SourceRange, extent_count: int) -> None:
        """A holder is counting the shard again, which is progress too."""
        if extent_count > self._scanned_counts[source]:
            self._scanned_counts[source] = extent_count
            self._progress_time = time.monotonic()

    def _record_partial_progress(self) -> None:
        """A slow chunk is no stall. Only a new maximum counts, so retries are no progress."""
        unsealed_bytes = sum(stream.handle.received_bytes for stream in self._streams.values())
        if unsealed_bytes and self._sealed_wire_bytes + unsealed_bytes > self._peak_received_bytes:
            self._peak_received_bytes = self._sealed_wire_bytes + unsealed_bytes
            self._progress_time = time.monotonic()

    def _hedge_slow_fetches(self, scheduler: ChunkScheduler) -> None:
        now = time.monotonic()
        for stream in self._streams.values():
            self._hedge_policy.record_bytes(stream.activity, stream.handle.received_bytes, now)
        for fetch, stream in self._streams.items():
            if not fetch.is_hedged and self._hedge_policy.should_hedge(stream.activity, now):
                scheduler.hedge_fetch(fetch, now)
                self._fault = f"{_describe_fetch(fetch)}: node {fetch.holder} does not respond"
            elif self._hedge_policy.is_lagging(stream.activity, now):
                scheduler.relieve_holder(fetch, now)

    def _run_fetch(self, scheduler: ChunkScheduler, fetch: Fetch, stream: _Stream) -> None:
        try:
            self._receive_chunk(scheduler, fetch, stream)
        except Exception as error:
            with self._pool.lock:
                self._resent_bytes += stream.handle.received_bytes
                if self._is_stopped or fetch.is_obsolete:
                    scheduler.discard_fetch(fetch)
                elif isinstance(error, SenderBusyError):
                    scheduler.defer_fetch(fetch, time.monotonic())
                    self._fault = self._fault or f"{_describe_fetch(fetch)}: {error}"
                else:
                    scheduler.fail_fetch(fetch, time.monotonic())
                    self._record_failed_fetch(fetch, error)
        with self._pool.lock:
            del self._streams[fetch]
            if stream.header_time is not None:
                self._pool.clock.add_payloads(-1, time.monotonic())
            if not scheduler.remaining_row_count and not self._streams:
                self._streaming_ended.set()

    def _receive_chunk(self, scheduler: ChunkScheduler, fetch: Fetch, stream: _Stream) -> None:
        if fetch.holder not in self._addresses:
            raise DataUnavailableError(f"node {fetch.holder} has no known address")
        ranges = tuple(task.piece.rows for task in fetch.tasks)
        request = ChunkRequest(self.request.ticket, ranges, stream.effort, fetch.max_load)
        # Each fetch has its own allocation, so late bytes never touch sealed rows.
        allocations: list[Allocation] = []
        with ExitStack() as resources:

            def allocate(block_sizes: Sequence[int]) -> Sequence[Block]:
                allocation = self._context.store.allocate(self.request.fence.intent_id, block_sizes)
                allocations.append(resources.enter_context(allocation))
                return allocations[0].blocks

            chunk = fetch_chunk(
                self._context.rpc,
                self._addresses[fetch.holder],
                request,
                timeout=_FETCH_TIMEOUT_SECONDS,
                allocate=allocate,
                handle=stream.handle,
                record_header=partial(self._record_header, scheduler, fetch),
            )
            entry = LedgerEntry(
                self.request.part.id,
                fetch.tasks[0].start,
                fetch.tasks[-1].stop,
                generate_id(),
                sum(map(get_logical_bytes, chunk.blocks)),
                chunk.sample.stored_bytes,
                chunk.sample.wire_bytes,
            )
            with self._seal_lock:
                if self._is_stopped or fetch.is_obsolete:
                    raise DataUnavailableError("the chunk is no longer needed")
                self._context.store.seal(
                    allocations[0], entry.extent_id, chunk.checksums, encode_entry(entry)
                )
                with self._pool.lock:
                    scheduler.complete_fetch(fetch)
                    self._record_entry(entry, fetch)
                    self._record_sample(chunk.sample, fetch, stream)

    def _record_header(self, scheduler: ChunkScheduler, fetch: Fetch, header: ChunkHeader) -> None:
        with self._pool.lock:
            now = time.monotonic()
            self._streams[fetch].header_time = self._pool.clock.add_payloads(1, now)
            scheduler.record_load(fetch, header.load, now)
            if (header.load or header.throttle_seconds) and not self._has_failed_since_seal:
                # A wait behind other chunks, for the link or the operator's cap, is no stall.
                self._progress_time = now
            self._stream_limit += 1
            if header.load or self._stream_limit <= len(self._streams) + 1:
                self._pool.start_streams()

    def _record_sample(self, sample: ChunkSample, fetch: Fetch, stream: _Stream) -> None:
        assert stream.header_time is not None
        own_seconds = self._pool.clock.add_payloads(0, time.monotonic()) - stream.header_time
        link_share = own_seconds / (sample.receive_seconds + sample.decode_seconds)
        self.tuner.record_chunk(sample, min(link_share, 1.0), fetch.is_contended)
        self._hedge_policy.record_completion(sample.wire_bytes, sample.total_seconds)

    def _record_entry(self, entry: LedgerEntry, winner: Fetch) -> None:
        self._has_failed_since_seal = False
        self._entries.append(entry)
        self._row_count += entry.stop - entry.start
        self._sealed_wire_bytes += entry.wire_bytes
        self._sender_bytes[winner.holder] += entry.wire_bytes
        self._progress_time = time.monotonic()
        for fetch, stream in self._streams.items():
            if fetch is not winner and fetch.is_obsolete:
                stream.handle.abort()

    def _record_failed_fetch(self, fetch: Fetch, error: Exception) -> None:
        self._has_failed_since_seal = True
        self._record_fault(error, f"{_describe_fetch(fetch)}: ")
        if isinstance(error, CorruptDataError):
            extra = {"transfer_id": self.request.transfer_id}
            logger.warning("a chunk failed verification: %s", self._fault, extra=extra)
            for task in fetch.tasks:
                task.has_failed_verification = True

    def _record_fault(self, error: Exception, prefix: str = "") -> None:
        self._fault = f"{prefix}{error}"
        if not isinstance(error, ShardwireError):
            extra = {"transfer_id": self.request.transfer_id}
            logger.error("receiving a part failed", exc_info=error, extra=extra)


def _describe_fetch(fetch: Fetch) -> str:
    first = fetch.tasks[0]
    return f"slice rows [{first.start}, {first.stop}) on source nodes {list(first.piece.holders)}"
