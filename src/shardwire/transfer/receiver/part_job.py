"""Pulls one part into the local store: it lists the pieces, fetches them and saves a manifest."""

from __future__ import annotations

import logging
import math
import threading
import time
from collections import Counter, deque
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial, reduce
from itertools import accumulate, pairwise

from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.errors import CorruptDataError, DataUnavailableError, ShardwireError
from shardwire.manifest.storage import save_manifest
from shardwire.model import Extent, Shard
from shardwire.planning import intersect_range
from shardwire.rpc.data_client import CallHandle
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunks import ChunkHeader, ChunkOptions, ChunkRequest
from shardwire.scan.fetch import list_pieces
from shardwire.scan.fetch_pool import FetchJob, FetchPool, Step
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import get_piece_row_count, select_pieces
from shardwire.scan.receiving import Chunk, allocate_table, fetch_chunk
from shardwire.scan.spans import list_run_starts, resolve_spans
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.ranges import RangeSet
from shardwire.transfer.receiver.delegation import DelegatedPart, add_statuses
from shardwire.transfer.receiver.groups import Group, GroupScheduler, build_groups
from shardwire.transfer.receiver.hedging import Activity, HedgePolicy
from shardwire.transfer.receiver.ledger import (
    LedgerEntry,
    build_entries,
    encode_entry,
    list_part_extents,
    load_ledger,
)
from shardwire.transfer.receiver.messages import (
    Delegation,
    PartReuse,
    PartStatus,
    ReceiveRequest,
    SourceRange,
)
from shardwire.transfer.receiver.scheduler import (
    RETRY_SECONDS,
    ChunkScheduler,
    Fetch,
    Task,
    build_tasks,
)
from shardwire.transfer.receiver.stream_times import StreamTimes
from shardwire.transfer.reuse.links import get_linker
from shardwire.transfer.reuse.messages import AdoptRequest

logger = logging.getLogger(__name__)


@dataclass
class _Stream:
    handle: CallHandle
    activity: Activity
    effort: int
    # A slow request gives up its share of the stream limit.
    is_counted: bool = True


class PartJob(FetchJob):
    """The pool's lock guards all mutable state."""

    def __init__(
        self,
        context: WorkerContext,
        pool: FetchPool,
        request: ReceiveRequest,
        predecessor: PartJob | None,
    ) -> None:
        super().__init__(pool.get_tuner(request.source_cluster))
        self.request = request
        self.finished: Future[None] = Future()
        self._context = context
        self._pool = pool
        self._addresses = {address.node: address for address in request.addresses}
        self._suspects = set(request.suspects)
        # Taken before the pool's lock. A seal makes system calls, which must not delay scheduling.
        self._seal_lock = threading.Lock()
        self._hedge_policy = HedgePolicy()
        self._scheduler: ChunkScheduler | None = None
        # The steps before and after the fetches. After a failure they wait until `_retry_time`.
        self._steps: deque[Step] = deque([self._load_ledger])
        self._retry_time = 0.0
        self._failure_counts: Counter[int] = Counter()
        self._pieces: dict[int, tuple[Piece, ...]] = {}
        self._streams: dict[Fetch, _Stream] = {}
        self._entries: list[LedgerEntry] = []
        # The adopted and the delegated extents, by their first slice row.
        self._reused: dict[int, Extent] = {}
        self._reused_row_count = self._own_row_count = 0
        self.holder_incarnations: dict[int, str] = {}
        self._delegated: list[DelegatedPart] = []
        self._failed_delegates: set[int] = predecessor._failed_delegates if predecessor else set()
        self._delegations: tuple[Delegation, ...] | None = None
        self._has_own_rows = False
        # The parts of the request's sources that have missing rows, by their first slice row.
        self._sources: dict[int, SourceRange] = {}
        self._missing: list[tuple[int, int]] = []
        self._is_stopped = self._has_failed_since_seal = False
        self._shard: Shard | None = None
        self._fault: str | None = None
        self._progress_time: float | None = None
        self._row_count = self._sealed_wire_bytes = self._peak_stream_count = 0
        self._peak_unsealed_bytes = self._group_wire_bytes = 0
        self._resent_bytes: int = predecessor._resent_bytes if predecessor else 0
        self._sender_bytes: Counter[int] = Counter()
        self._times = StreamTimes(time.monotonic())
        pool.add_job(self)

    def stop(self) -> None:
        """End the job. It seals nothing after this returns."""
        with self._seal_lock, self._pool.lock:
            if self._is_stopped:
                return
            self._is_stopped = True
            self._pool.remove_job(self)
            for stream in self._streams.values():
                stream.handle.abort()
        self.finished.set_result(None)

    def is_intact(self) -> bool:
        """Return whether the part is complete, and the store has discarded no corrupt extent."""
        extent_ids = [entry.extent_id for entry in self._entries]
        extent_ids += [e.id for e in self._reused.values() if self.request.part.node in e.holders]
        return self._shard is not None and all(map(self._context.store.contains, extent_ids))

    def get_status(self) -> PartStatus:
        with self._pool.lock:
            # Arriving bytes delay the stall timeout, so the status must show them.
            streams = (stream for fetch, stream in self._streams.items() if not fetch.is_obsolete)
            unsealed_bytes = self._group_wire_bytes + sum(s.handle.received_bytes for s in streams)
            status = PartStatus(
                incarnation=self._context.store.incarnation,
                row_count=self._row_count,
                wire_bytes=self._sealed_wire_bytes + unsealed_bytes + self._resent_bytes,
                resent_bytes=self._resent_bytes,
                peak_stream_count=self._peak_stream_count,
                sender_bytes=dict(self._sender_bytes),
                idle_seconds=self._progress_time and time.monotonic() - self._progress_time,
                limit_seconds=dict(self._times.limit_seconds),
                slow_sender=self._times.find_slow_sender(),
                fault=self._fault,
                shard=self._shard,
                reused_row_count=self._reused_row_count,
                own_row_count=self._own_row_count,
                delegations=self._delegations,
                holder_incarnations=dict(self.holder_incarnations),
            )
        return reduce(
            add_statuses, [each.status for each in self._delegated if each.status], status
        )

    def start_step(self, has_free_stream: bool) -> Step | None:
        now, tuner = time.monotonic(), self.tuner
        if self._steps and now >= self._retry_time:
            return partial(self._run_step, self._steps.popleft())
        if self._scheduler is None or not has_free_stream:
            return None
        chunk_bytes = min(tuner.chunk_bytes, self.request.max_chunk_bytes)
        fetch = self._scheduler.start_fetch(now, chunk_bytes, tuner.stream_limit)
        if fetch is None:
            return None
        effort = tuner.start_request()
        if any(task.has_failed_verification for task in fetch.tasks):
            # The retry bypasses the wire codecs, so that a defect in them costs only time.
            effort = 0
        stream = _Stream(CallHandle(tuner.window_bytes), Activity(now, now), effort)
        self._streams[fetch] = stream
        self.stream_count += 1
        self._peak_stream_count = max(self._peak_stream_count, len(self._streams))
        return partial(self._run_step, partial(self._run_fetch, self._scheduler, fetch, stream))

    def check_timers(self, is_queued: bool) -> None:
        now = time.monotonic()
        if is_queued:
            self._record_wait(now)
        if self._scheduler is None:
            return
        for stream in self._streams.values():
            handle, activity = stream.handle, stream.activity
            if handle.heartbeat_time > activity.arrival_time:
                activity.arrival_time = handle.heartbeat_time
                self._record_wait(now)
            self._hedge_policy.record_bytes(activity, handle.received_bytes, now)
        # A slow chunk is no stall. Only a new maximum counts, so retries are not progress.
        unsealed_bytes = sum(stream.handle.received_bytes for stream in self._streams.values())
        if unsealed_bytes > self._peak_unsealed_bytes:
            self._peak_unsealed_bytes, self._progress_time = unsealed_bytes, now
        for fetch, stream in self._streams.items():
            if not fetch.is_hedged and self._hedge_policy.should_hedge(stream.activity, now):
                self._scheduler.hedge_fetch(fetch, now)
                self._fault = f"{_describe_fetch(fetch)}: node {fetch.holder} does not respond"
                self._release_stream(stream)
            elif self._hedge_policy.is_lagging(stream.activity, now):
                self._scheduler.penalize_holder(fetch.holder, now)
                self._release_stream(stream)

    def _run_step(self, step: Step) -> None:
        try:
            step()
        except ShardwireError as error:
            with self._pool.lock:
                self._record_fault(error)
                self._steps.append(step)
                self._retry_time = time.monotonic() + RETRY_SECONDS
        except Exception as error:
            self._record_fault(error)
            # The scheduler's state is suspect. The next poll resumes from the ledger.
            time.sleep(RETRY_SECONDS)
            self.stop()

    def _load_ledger(self) -> None:
        request, part = self.request, self.request.part
        entries = load_ledger(self._context.store, request.fence.intent_id, part)
        missing = RangeSet([(part.start, part.stop)])
        for entry in entries:
            missing.remove(entry.start, entry.stop)
        if part.reuse is not None:
            self._adopt_links(part.reuse, missing)
            self._delegate_rows(part.reuse, missing)
        with self._pool.lock:
            self._add_entries(entries)
            self._own_row_count = self._row_count + sum(stop - start for start, stop in missing)
            self._row_count += self._reused_row_count
            if not missing:
                self._has_own_rows = True
                self._finish_if_complete()
                return
            self._missing = list(missing)
            # Groups are counted from the start of each source.
            listed = [(part.start, part.stop)] if part.is_grouped else self._missing
            self._sources = _narrow_sources(part.start, request.sources, listed)
            for index, source in self._sources.items():
                if source.shard_pieces:
                    pieces = select_pieces(source.shard_pieces, source.start, source.stop)
                    self._pieces[index] = pieces
                else:
                    self._steps.append(partial(self._list_source, index))
            if len(self._pieces) == len(self._sources):
                self._steps.append(self._create_scheduler)

    def _adopt_links(self, reuse: PartReuse, missing: RangeSet) -> None:
        """Take the linked extents whose rows are all missing, and remove those from `missing`."""
        request = AdoptRequest(
            intent_id=self.request.fence.intent_id,
            link_intent_id=self.request.fence.link_intent_id,
            ranges=reuse.ranges,
            receiver=self.request.part.node,
        )
        nodes = sorted({*reuse.holders} - self.request.lost_holders)
        extents, self.holder_incarnations = get_linker(self._context).adopt_from_holders(
            request, nodes, reuse.replicas, partial(self._record_scan, True)
        )
        for start, extent in extents:
            rows = start, start + extent.row_count
            if missing.intersect(*rows) == [rows]:
                missing.remove(*rows)
                self._reused[start] = extent
                self._reused_row_count += extent.row_count

    def _delegate_rows(self, reuse: PartReuse, missing: RangeSet) -> None:
        request, delegations = self.request, []
        self._failed_delegates |= request.lost_holders
        for each in reuse.delegations:
            rows = each.start, each.stop
            if each.node not in self._failed_delegates and missing.intersect(*rows) == [rows]:
                missing.remove(*rows)
                part = each.build_part(request.fence.intent_id)
                sources = _narrow_sources(request.part.start, request.sources, [rows])
                self._delegated.append(DelegatedPart(part, tuple(sources.values())))
                delegations.append(each)
        self._delegations = tuple(delegations)
        for delegated in self._delegated:
            delegated.start_polling(
                self._context,
                lambda: None if self._is_stopped else self.request,
                self._record_delegate,
            )

    def _record_delegate(self, delegated: DelegatedPart) -> None:
        with self._pool.lock:
            if self._is_stopped:
                return
            if delegated.status and delegated.extents:
                row_counts = (extent.row_count for extent in delegated.extents)
                starts = accumulate(row_counts, initial=delegated.part.start)
                self._reused |= zip(starts, delegated.extents, strict=False)
                self.holder_incarnations[delegated.part.node] = delegated.status.incarnation
                return self._finish_if_complete()
            self._failed_delegates.update(d.part.node for d in self._delegated if not d.extents)
        # The next poll starts a job that receives those rows itself.
        self.stop()

    def _finish_if_complete(self) -> None:
        if self._has_own_rows and all(each.part.start in self._reused for each in self._delegated):
            self._steps.append(self._save_manifest)
            self._pool.start_steps()

    def _list_source(self, index: int) -> None:
        source = self._sources[index]
        self._failure_counts[index] += 1
        pieces = list_pieces(
            self._context.rpc,
            self._addresses,
            self.request.ticket,
            source.shard,
            start=source.start,
            stop=source.stop,
            suspects=self._suspects,
            failure_count=self._failure_counts[index] - 1,
            record_progress=self._record_scan,
        )
        row_count, expected = sum(map(get_piece_row_count, pieces)), source.stop - source.start
        if row_count != expected:
            raise CorruptDataError(f"the source listed {row_count} rows; {expected=}")
        with self._pool.lock:
            self._pieces[index] = pieces
            if len(self._pieces) == len(self._sources):
                self._steps.append(self._create_scheduler)

    def _record_scan(self, is_progressing: bool) -> None:
        """A holder is counting the shard again, which is progress too."""
        if self._is_stopped:
            raise DataUnavailableError("the listing is no longer needed")
        if is_progressing:
            self._progress_time = time.monotonic()

    def _create_scheduler(self) -> None:
        request, now = self.request, time.monotonic()
        sealed_ranges = [(stop, start) for (_, stop), (start, _) in pairwise(self._missing)]
        if (part := request.part).is_grouped:
            head, tail = (part.start, self._missing[0][0]), (self._missing[-1][1], part.stop)
            groups = build_groups(self._pieces, [head, *sealed_ranges, tail])
            self._scheduler = GroupScheduler(groups, self._suspects, now, request.is_sender_bound)
            return
        tasks: list[Task] = []
        for start, pieces in sorted(self._pieces.items()):
            added = build_tasks(start, pieces, sealed_ranges)
            if tasks and tasks[-1].stop == start:
                tasks[-1].successor = added[0]
            tasks += added
        self._scheduler = ChunkScheduler(tasks, self._suspects, now, request.is_sender_bound)

    def _save_manifest(self) -> None:
        part, intent_id = self.request.part, self.request.fence.intent_id
        extents = list_part_extents(self._entries, self._reused, part)
        # Replication copies the manifest later, together with the extents.
        self._shard = save_manifest(self._context, intent_id, part.node, extents, 1)
        self.stop()

    def _run_fetch(self, scheduler: ChunkScheduler, fetch: Fetch, stream: _Stream) -> None:
        try:
            self._receive_chunk(scheduler, fetch, stream)
        except Exception as error:
            with self._pool.lock:
                self._resent_bytes += stream.handle.received_bytes
                if self._is_stopped or fetch.is_obsolete:
                    scheduler.discard_fetch(fetch)
                elif isinstance(error, SenderBusyError):
                    delay_seconds = self._pool.scale_delay(error.retry_seconds)
                    scheduler.defer_fetch(fetch, time.monotonic() + delay_seconds)
                    self._fault = self._fault or f"{_describe_fetch(fetch)}: {error}"
                else:
                    scheduler.fail_fetch(fetch, time.monotonic())
                    self._record_failed_fetch(fetch, stream, error)
        with self._pool.lock:
            self._release_stream(self._streams.pop(fetch))
            byte_count, start_time = stream.handle.received_bytes, stream.activity.start_time
            self._times.record_request(fetch.holder, byte_count, start_time, time.monotonic())
            self._finish_if_received(scheduler)

    def _finish_if_received(self, scheduler: ChunkScheduler) -> None:
        if not scheduler.remaining_row_count and not self._streams:
            self._has_own_rows = True
            self._finish_if_complete()

    def _receive_chunk(self, scheduler: ChunkScheduler, fetch: Fetch, stream: _Stream) -> None:
        if fetch.holder not in self._addresses:
            raise DataUnavailableError(f"node {fetch.holder} has no known address")
        request, store = self.request, self._context.store
        pieces = [task.piece for task in fetch.tasks]
        ranges = tuple([piece.rows for piece in pieces])
        # Each fetch has its own allocation, so late bytes never touch sealed rows.
        with LazyAllocation(store, request.fence.intent_id) as target:
            is_grouped = request.part.is_grouped
            options = ChunkOptions(stream.effort, fetch.max_load, merges_pieces=not is_grouped)
            chunk = fetch_chunk(
                self._context.rpc,
                self._addresses[fetch.holder],
                ChunkRequest(request.ticket, ranges, options, tuple(map(list_run_starts, pieces))),
                allocate=allocate_table if is_grouped else target.allocate_table,
                handle=stream.handle,
                clock=self.tuner.clock,
                record_header=partial(self._record_header, scheduler, fetch, stream),
            )
            spans = resolve_spans(pieces, chunk.header.content.spans)
            self.tuner.record_chunk(chunk.sample)
            self._context.traffic.record_received(request.source_cluster, chunk.sample.wire_bytes)
            if isinstance(scheduler, GroupScheduler):
                with self._pool.lock:
                    self._require_needed(fetch)
                    self._group_wire_bytes += chunk.sample.wire_bytes
                    if group := scheduler.add_chunk(fetch, chunk, spans):
                        self._steps.append(partial(self._seal_group, scheduler, group))
                    return self._record_chunk(chunk, fetch, stream)
            entries = build_entries(request.part.id, fetch.tasks[0].start, chunk, spans)
            metadata_by_id = {entry.extent_id: encode_entry(entry) for entry in entries}
            with self._seal_lock:
                self._require_needed(fetch)
                store.seal_extents(target.allocation, metadata_by_id)
                with self._pool.lock:
                    scheduler.complete_fetch(fetch)
                    self._add_entries(entries)
                    self._record_chunk(chunk, fetch, stream)

    def _require_needed(self, fetch: Fetch) -> None:
        if self._is_stopped or fetch.is_obsolete:
            raise DataUnavailableError("the chunk is no longer needed")

    def _seal_group(self, scheduler: GroupScheduler, group: Group) -> None:
        request, store = self.request, self._context.store
        with LazyAllocation(store, request.fence.intent_id) as target:
            chunk, spans = group.merge_chunks(target)
            entries = build_entries(request.part.id, group.tasks[0].start, chunk, spans)
            metadata_by_id = {entry.extent_id: encode_entry(entry) for entry in entries}
            with self._seal_lock:
                if self._is_stopped:
                    return
                store.seal_extents(target.allocation, metadata_by_id)
        with self._pool.lock:
            scheduler.close_group(group)
            self._group_wire_bytes -= chunk.sample.wire_bytes
            self._add_entries(entries)
            self._finish_if_received(scheduler)

    def _record_header(
        self, scheduler: ChunkScheduler, fetch: Fetch, stream: _Stream, header: ChunkHeader
    ) -> None:
        max_bytes_per_second = header.bytes_per_second or math.inf
        self.tuner.max_bytes_per_second = max_bytes_per_second * len(self.request.sources)
        with self._pool.lock:
            now = time.monotonic()
            scheduler.record_load(fetch, header.load, now)
            if header.retry_seconds is not None:
                seconds = now - stream.activity.start_time + header.retry_seconds
                self._times.limit_seconds["cap" if header.is_throttled else "queue"] += seconds
                self._record_wait(now)

    def _record_wait(self, now: float) -> None:
        """A wait for a thread, a healthy sender or the operator's cap is no stall."""
        if not self._has_failed_since_seal:
            self._progress_time = now

    def _release_stream(self, stream: _Stream) -> None:
        self.stream_count -= stream.is_counted
        stream.is_counted = False

    def _add_entries(self, entries: list[LedgerEntry]) -> None:
        self._entries += entries
        for entry in entries:
            self._row_count += entry.stop - entry.start
            self._sealed_wire_bytes += entry.wire_bytes

    def _record_chunk(self, chunk: Chunk, fetch: Fetch, stream: _Stream) -> None:
        sample, seconds, now = chunk.sample, self._times.limit_seconds, time.monotonic()
        self._has_failed_since_seal, self._progress_time = False, now
        self._peak_unsealed_bytes = 0
        self._sender_bytes[fetch.holder] += sample.wire_bytes
        seconds["cap"] += chunk.header.throttle_seconds
        seconds["queue"] += sample.queue_seconds
        seconds["sender_cpu"] += sample.sender_seconds
        seconds["link"] += max(0.0, sample.receive_seconds - sample.receive_cpu_seconds)
        seconds["receiver_cpu"] += sample.receiver_seconds + sample.receive_cpu_seconds
        self._hedge_policy.record_completion(sample.wire_bytes, now - stream.activity.start_time)
        for duplicate in {other for task in fetch.tasks for other in task.fetches}:
            self._streams[duplicate].handle.abort()

    def _record_failed_fetch(self, fetch: Fetch, stream: _Stream, error: Exception) -> None:
        self._record_fault(error, f"{_describe_fetch(fetch)}: ")
        if isinstance(error, CorruptDataError):
            extra = {"transfer_id": self.request.transfer_id}
            logger.warning("a chunk failed verification: %s", self._fault, extra=extra)
            for task in fetch.tasks:
                task.has_failed_verification = True
        elif stream.handle.received_bytes:
            self.tuner.record_interruption()

    def _record_fault(self, error: Exception, prefix: str = "") -> None:
        self._fault, self._has_failed_since_seal = f"{prefix}{error}", True
        if not isinstance(error, ShardwireError):
            extra = {"transfer_id": self.request.transfer_id}
            logger.error("receiving a part failed", exc_info=error, extra=extra)


def _narrow_sources(
    start: int, sources: Sequence[SourceRange], missing: Sequence[tuple[int, int]]
) -> dict[int, SourceRange]:
    """Return each source from its first to its last missing row, by that first slice row."""
    offsets = list(accumulate((source.stop - source.start for source in sources), initial=start))
    bounds: dict[int, tuple[int, int]] = {}
    for index, first, last in (
        each for rows in missing for each in intersect_range(offsets, *rows)
    ):
        bounds[index] = bounds.get(index, (first,))[0], last
    narrowed = {}
    for index, (first, last) in bounds.items():
        shift = sources[index].start - offsets[index]
        narrowed[first] = replace(sources[index], start=first + shift, stop=last + shift)
    return narrowed


def _describe_fetch(fetch: Fetch) -> str:
    first = fetch.tasks[0]
    return f"slice rows [{first.start}, {first.stop}) on source nodes {list(first.piece.holders)}"
