"""Pulls stripes from the source into the ledger: it lists their pieces and fetches them."""

import math
import time
from collections import Counter, deque
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, pairwise
from operator import itemgetter

from msgspec.structs import replace

from shardwire.concurrency import fibers
from shardwire.errors import CorruptDataError, DataUnavailableError, EvaluationError, ShardwireError
from shardwire.manifest.provenance import Span
from shardwire.rpc.data_client import CallHandle
from shardwire.scan.chunk_reader import Chunk
from shardwire.scan.chunks import ChunkRequest, StreamHeader
from shardwire.scan.claims import ChunkClaims
from shardwire.scan.fetch import list_pieces
from shardwire.scan.link import MAX_CHUNK_SECONDS, StreamPlan
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import get_piece_row_count, select_pieces, slice_pieces
from shardwire.scan.receiving import Landing, fetch_chunks, probe_link
from shardwire.scan.spans import list_run_starts, resolve_spans
from shardwire.scan.stream_scheduler import Step
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.ranges import Range
from shardwire.transfer.receiver.damaged_shards import (
    ListPieces,
    list_intact_runs,
    list_omitted_rows,
)
from shardwire.transfer.receiver.groups import Group, GroupScheduler, build_groups
from shardwire.transfer.receiver.ledger import LedgerEntry, build_entries
from shardwire.transfer.receiver.merging import ChunkMerger, ChunkRun, compute_min_stored_bytes
from shardwire.transfer.receiver.messages import SliceSource, SourceAccess, Stripe
from shardwire.transfer.receiver.reception import Reception
from shardwire.transfer.receiver.scheduler import (
    RETRY_SECONDS,
    ChunkScheduler,
    Fetch,
    Task,
    build_tasks,
)
from shardwire.transfer.receiver.stream_job import OpenRequest, StreamJob
from shardwire.transfer.reuse.links import get_linker
from shardwire.transfer.reuse.messages import AdoptRequest

# Receiving this much takes longer than starting a process.
_BYTES_PER_PROCESS = 16 << 20
# A capped sender sends nothing until it has credit for a whole chunk.
_CAPPED_CHUNK_SECONDS = 0.5


@dataclass(eq=False, kw_only=True)
class _Stream(OpenRequest):
    scheduler: ChunkScheduler
    first: Fetch
    # Those that it may still deliver, by their index in the request.
    fetches: dict[int, Fetch]
    # Set while the request has further chunks that the worker can take back.
    claims: ChunkClaims | None = None

    @property
    def expects_chunks(self) -> bool:
        return bool(self.fetches)

    @property
    def is_obsolete(self) -> bool:
        return any(fetch.is_obsolete for fetch in self.fetches.values())

    def get_current_fetch(self) -> Fetch:
        return next(iter(self.fetches.values()), self.first)

    def describe_rows(self) -> str:
        task = self.get_current_fetch().tasks[0]
        return f"slice rows [{task.start}, {task.stop}) on source nodes {list(task.piece.holders)}"


@dataclass
class _StripeProgress:
    unfetched_row_count: int = 0
    # The verified chunks that wait in private memory, to be merged into full extents.
    merger: ChunkMerger = field(default_factory=ChunkMerger)
    buffered_row_count: int = 0
    buffered_wire_bytes: int = 0


class PullJob(StreamJob[_Stream]):
    """All stripes are grouped, or none."""

    def __init__(
        self, reception: Reception, source: SourceAccess, stripes: Sequence[Stripe]
    ) -> None:
        super().__init__(reception, source.cluster)
        self.source = source
        self.stripes = stripes
        self.is_running = True
        self._is_grouped = stripes[0].is_grouped
        self._addresses = {address.node: address for address in source.addresses}
        self._suspects = set(source.suspects)
        # The steps apart from the fetches. After a failure they wait until `_retry_time`.
        self._steps: deque[Step] = deque([self._find_missing_rows])
        self._retry_time = 0.0
        self._missing: list[Range] = []
        # By their first slice row. None until they are listed.
        self._pieces: dict[int, tuple[Piece, ...] | None] = {}
        # By the first slice row of each damaged shard, the runs that the source can still send.
        self._intact_sources: dict[int, list[SliceSource]] = {}
        self._failure_counts: Counter[int] = Counter()
        self._scheduler: ChunkScheduler | None = None
        self._progress = {stripe.start: _StripeProgress() for stripe in stripes}
        self._received_row_count = self._received_bytes = 0
        self._sender_cap = math.inf
        self._stream_scheduler.add_job(self)

    def stop(self) -> None:
        """End the job. It seals nothing after this returns."""
        with self._reception.ledger.lock, self._stream_scheduler.lock:
            self._end_job()

    def retain_stripes(self, starts: Collection[int]) -> None:
        """Seal no more rows of the other stripes."""
        with self._reception.ledger.lock, self._stream_scheduler.lock:
            removed = [stripe for stripe in self.stripes if stripe.start not in starts]
            self.stripes = [stripe for stripe in self.stripes if stripe.start in starts]
            missing = [
                each for each in removed if not self._reception.ledger.get_digest(each.start)
            ]
            if not missing:
                return
            if self._scheduler is None or self._is_grouped:
                return self._end_job()
            for stripe in missing:
                self._scheduler.remove_rows(stripe.start, stripe.stop)
                self._reception.resent_bytes += self._progress.pop(stripe.start).buffered_wire_bytes
            for stream in self._streams:
                if stream.is_obsolete:
                    stream.handle.abort()
            self._end_if_received(self._scheduler)

    def list_arrivals(self) -> Iterator[tuple[int, int, int]]:
        """Yield a slice row, and the unsealed rows and wire bytes that have arrived from it on."""
        for start, progress in self._progress.items():
            if progress.buffered_row_count:
                yield start, progress.buffered_row_count, progress.buffered_wire_bytes
        for stream in self._streams:
            if not (fetch := stream.get_current_fetch()).is_obsolete:
                start, byte_count = fetch.tasks[0].start, stream.unsealed_bytes
                row_count = byte_count * self._received_row_count // max(1, self._received_bytes)
                yield start, min(row_count, fetch.tasks[-1].stop - start), byte_count

    def start_step(self, has_free_stream: bool) -> Step | None:
        now, scheduler, reception = time.monotonic(), self._scheduler, self._reception
        if self._steps and now >= self._retry_time:
            return partial(self._run_step, self._steps.popleft())
        if scheduler is None or not has_free_stream:
            return None
        plan = self.link.plan
        stream_count = min(plan.stream_count, plan.sender_stream_count * scheduler.holder_count)
        if self.stream_count >= stream_count:
            return None
        own_count = self._stream_scheduler.count_own_streams(self, scheduler.holder_count)
        if not scheduler.pending_bytes and self.stream_count < own_count:
            self._steal_chunks()
        chunk_bytes = int(min(plan.chunk_bytes, self._sender_cap * _CAPPED_CHUNK_SECONDS))
        scheduler.merged_bytes = plan.chunk_bytes
        if (first := scheduler.start_fetch(now, chunk_bytes, stream_count, own_count)) is None:
            return None
        sizes = chunk_bytes, own_count, self._get_request_bytes()
        fetches = [first, *scheduler.extend_request(first, *sizes)]
        pieces = [task.piece for fetch in fetches for task in fetch.tasks]
        stream = _Stream(
            node=first.holder,
            handle=CallHandle(plan.window_bytes),
            weight=self.link.weigh_request(sum([p.stored_bytes - p.fixed_bytes for p in pieces])),
            scheduler=scheduler,
            first=first,
            fetches=dict(enumerate(fetches)),
        )
        reception.peak_stream_count = max(reception.peak_stream_count, len(self._streams) + 1)
        step = self._start_stream(stream, partial(self._receive_chunks, stream, fetches, plan))
        return partial(self._run_step, step)

    def check_timers(self, is_queued: bool) -> None:
        super().check_timers(is_queued)
        for stream in filter(self._is_oversized, self._streams):
            stream.handle.abort()

    def _record_lag(self, stream: _Stream, now: float) -> None:
        super()._record_lag(stream, now)
        stream.scheduler.penalize_holder(stream.node, now)

    def _is_oversized(self, stream: _Stream) -> bool:
        """Return whether a request for a fast link would occupy one that has become slow."""
        if stream.handle.receive_window_bytes or not self.link.plan.window_bytes:
            return False
        missing_bytes = stream.get_current_fetch().stored_bytes - stream.unsealed_bytes
        seconds = missing_bytes / self.link.path.stream_rate
        return missing_bytes > self.link.plan.chunk_bytes and seconds > 2 * MAX_CHUNK_SECONDS

    def _steal_chunks(self) -> None:
        """Make half of one request's unclaimed chunks pending again, for a free stream."""
        streams = [(s.claims.max_count, s) for s in self._streams if s.claims]
        for count, stream in sorted(streams, key=itemgetter(0), reverse=True):
            if not count or self._take_back_chunks(stream, 0.5):
                return

    def _take_back_chunks(self, stream: _Stream, share: float) -> bool:
        indices = stream.claims.take_back(share) if stream.claims else []
        for index in reversed(indices):
            stream.scheduler.discard_fetch(stream.fetches.pop(index))
        return bool(indices)

    def _hedge_stream(self, stream: _Stream, now: float) -> None:
        self._take_back_chunks(stream, 1)
        for fetch in reversed(stream.fetches.values()):
            stream.scheduler.hedge_fetch(fetch, now)

    def _end_job(self) -> None:
        if self.is_running:
            self.is_running = False
            self._stream_scheduler.remove_job(self)
            for stream in self._streams:
                stream.handle.abort()
            self._reception.report_job_end()

    def _run_step(self, step: Step) -> None:
        try:
            step()
        except ShardwireError as error:
            with self._stream_scheduler.lock:
                if self.is_running:
                    self._reception.record_fault(error)
                self._steps.append(step)
                self._retry_time = time.monotonic() + RETRY_SECONDS
        except Exception as error:
            self._reception.record_fault(error)
            # The scheduler's state is suspect. The next poll resumes from the ledger.
            fibers.sleep(RETRY_SECONDS)
            self.stop()

    def _find_missing_rows(self) -> None:
        stripes = self.stripes
        if self.link.path.rate is None or self.link.plan.window_bytes is None:
            byte_count = sum(stripe.stored_bytes for stripe in stripes)
            self._reception.context.bulk.start_processes(byte_count // _BYTES_PER_PROCESS)
        self._adopt_links(stripes)
        self._missing = self._reception.ledger.list_missing_rows(each.start for each in stripes)
        self._run_step(partial(self._start_listings, stripes))

    def _start_listings(self, stripes: Sequence[Stripe]) -> None:
        sources = [each for source in self.source.sources for each in self._omit_lost_rows(source)]
        if self._intact_sources:
            ranges = [r for s in sources for r in _clip_ranges(self._missing, s.start, s.stop)]
            if not ranges:
                start, stop = self._missing[0]
                raise DataUnavailableError(f"the source has lost slice rows [{start}, {stop})")
            self._missing = ranges
        for start, stop in self._missing:
            self._progress[self._reception.ledger.find_stripe(start)].unfetched_row_count += (
                stop - start
            )
        listings = []
        for source in sources:
            if self._is_grouped:
                # Groups are counted from the start of each stripe and source.
                ranges = _clip_ranges(
                    [(s.start, s.stop) for s in stripes], source.start, source.stop
                )
            elif ranges := _clip_ranges(self._missing, source.start, source.stop):
                ranges = [(ranges[0][0], ranges[-1][1])]
            listings += [(source, *rows) for rows in ranges if _clip_ranges(self._missing, *rows)]
        self._pieces = {start: None for _, start, _ in listings}
        if not listings:
            return self.stop()
        for source, start, stop in listings:
            if source.shard_pieces:
                rows = start - source.start, stop - source.start
                self._add_pieces(start, select_pieces(source.shard_pieces, *rows))
            else:
                self._steps.append(partial(self._list_pieces, source, start, stop))

    def _omit_lost_rows(self, source: SliceSource) -> list[SliceSource]:
        if not (source.lost_row_count and _clip_ranges(self._missing, source.start, source.stop)):
            return [source]
        if source.start not in self._intact_sources:
            list_shard = self._bind_listing(source, source.start)
            runs = self._intact_sources[source.start] = list_intact_runs(source, list_shard)
            with self._stream_scheduler.lock:
                self._reception.lost_rows[source.start] = list_omitted_rows(source, runs)
        return self._intact_sources[source.start]

    def _adopt_links(self, stripes: Sequence[Stripe]) -> None:
        reception, assignment = self._reception, self._reception.assignment
        if not (reuses := [stripe.reuse for stripe in stripes if stripe.reuse]):
            return
        request = AdoptRequest(
            intent_id=reception.intent_id,
            link_intent_id=assignment.fence.link_intent_id,
            ranges=tuple(rows for reuse in reuses for rows in reuse.ranges),
            receiver=reception.context.config.node,
        )
        nodes = sorted({node for each in reuses for node in each.holders} - assignment.lost_holders)
        adoption = fibers.run_blocking(
            get_linker(reception.context).adopt_from_holders,
            *(request, nodes, assignment.replicas, partial(self._record_scan, True)),
        )
        with reception.ledger.lock:
            self._require_needed()
            reception.ledger.add_links(*adoption)

    def _bind_listing(self, source: SliceSource, start: int) -> ListPieces:
        self._failure_counts[start] += 1
        return partial(
            list_pieces,
            self._reception.context.rpc,
            self._addresses,
            self.source.ticket,
            source.shard,
            suspects=self._suspects,
            failure_count=self._failure_counts[start] - 1,
            record_progress=self._record_scan,
        )

    def _list_pieces(self, source: SliceSource, start: int, stop: int) -> None:
        list_shard = self._bind_listing(source, start)
        pieces = list_shard(start=start - source.start, stop=stop - source.start)
        row_count, expected = sum(map(get_piece_row_count, pieces)), stop - start
        if row_count != expected:
            raise CorruptDataError(f"the source listed {row_count} rows; {expected=}")
        self._add_pieces(start, pieces)

    def _add_pieces(self, start: int, pieces: tuple[Piece, ...]) -> None:
        with self._stream_scheduler.lock:
            self._pieces[start] = pieces
            if all(self._pieces.values()):
                self._steps.append(self._create_scheduler)

    def _record_scan(self, is_progressing: bool) -> None:
        """A holder is counting the shard again, which is progress too."""
        self._require_needed()
        self._stream_scheduler.record_response(self)
        if is_progressing:
            self._reception.record_activity()

    def _create_scheduler(self) -> None:
        listed = {start: pieces or () for start, pieces in sorted(self._pieces.items())}
        self._probe_link([piece for pieces in listed.values() for piece in pieces])
        options = (self._suspects, time.monotonic(), self.source.is_sender_bound)
        if self._is_grouped:
            bounds = [(0, 0), *self._missing, (self.source.sources[-1].stop, 0)]
            sealed_ranges = [(a, b) for (_, a), (b, _) in pairwise(bounds) if a < b]
            self._scheduler = GroupScheduler(build_groups(listed, sealed_ranges), *options)
            return
        tasks: list[Task] = []
        for first_row, pieces in listed.items():
            offsets = list(accumulate(map(get_piece_row_count, pieces), initial=first_row))
            for start, stop in _clip_ranges(self._missing, first_row, offsets[-1]):
                added = build_tasks(
                    start, slice_pieces(offsets, pieces.__getitem__, start, stop), ()
                )
                is_stripe_start = self._reception.ledger.find_stripe(start) == start
                if tasks and tasks[-1].stop == start and not is_stripe_start:
                    tasks[-1].successor = added[0]
                tasks += added
        self._scheduler = ChunkScheduler(tasks, *options)

    def _probe_link(self, pieces: Sequence[Piece]) -> None:
        byte_count = sum([piece.stored_bytes for piece in pieces])
        nodes = [node for node in pieces[0].holders if node in self._addresses]
        if (node := min(nodes, key=self._suspects.__contains__, default=None)) is not None:
            client = self._reception.context.rpc
            probe_link(client, self._addresses[node], self.link, byte_count, self.source.ticket)

    def _is_needed(self, stream: _Stream) -> bool:
        return super()._is_needed(stream) and stream.expects_chunks and not stream.is_obsolete

    def _end_stream(self, stream: _Stream, now: float) -> None:
        reception, byte_count = self._reception, stream.handle.received_bytes
        reception.resent_bytes += stream.unsealed_bytes
        for fetch in reversed(stream.fetches.values()):
            stream.scheduler.discard_fetch(fetch)
        reception.times.record_request(stream.node, byte_count, stream.activity.start_time, now)
        self._end_if_received(stream.scheduler)
        if stream.claims:
            stream.claims.close()

    def _record_error(self, stream: _Stream, error: Exception, now: float) -> None:
        if isinstance(error, EvaluationError):
            self._reception.evaluation_error = error
            return self._end_job()
        super()._record_error(stream, error, now)

    def _defer_stream(self, stream: _Stream, retry_time: float) -> None:
        stream.scheduler.defer_fetch(stream.fetches.pop(min(stream.fetches)), retry_time)

    def _fail_stream(self, stream: _Stream, error: Exception, now: float) -> bool:
        """Remove from the stream the fetches that the error may be due to."""
        scheduler, fetch = stream.scheduler, stream.fetches.pop(min(stream.fetches))
        scheduler.fail_fetch(fetch, now)
        if isinstance(error, CorruptDataError):
            for task in fetch.tasks:
                task.has_failed_verification = True
        elif type(error) is DataUnavailableError:
            # The holder refuses the whole request if it lacks any of its extents.
            while stream.fetches:
                scheduler.fail_fetch(stream.fetches.popitem()[1], now)
        return scheduler.has_responsive_holders(fetch, now)

    def _end_if_received(self, scheduler: ChunkScheduler) -> None:
        is_buffering = any(each.buffered_row_count for each in self._progress.values())
        if not (scheduler.remaining_row_count or self._streams or is_buffering):
            self._end_job()

    def _receive_chunks(self, stream: _Stream, fetches: list[Fetch], plan: StreamPlan) -> None:
        if (address := self._addresses.get(stream.node)) is None:
            raise DataUnavailableError(f"node {stream.node} has no known address")
        reception, context = self._reception, self._reception.context
        tasks = [task for fetch in fetches for task in fetch.tasks]
        # A retry bypasses the wire codecs, so that a defect in them costs only time.
        options = plan.build_options(not any(task.has_failed_verification for task in tasks))
        options = replace(
            options, max_load=stream.first.max_load, merges_pieces=not self._is_grouped
        )
        request = ChunkRequest(
            self.source.ticket,
            tuple([task.piece.rows for task in tasks]),
            options,
            tuple([list_run_starts(task.piece) for task in tasks]),
            tuple([len(fetch.tasks) for fetch in fetches]),
        )
        sizes = [fetch.stored_bytes for fetch in fetches]
        min_sizes = [self._compute_min_stored_bytes(fetch, plan) for fetch in fetches]
        runs = [(f.tasks[0].start, [task.piece for task in f.tasks]) for f in fetches]
        if len(fetches) > 1:
            stream.claims = ChunkClaims(len(fetches))
        # Each stream has its own memory, so late bytes never touch sealed rows.
        with Landing(context.store, reception.intent_id, sizes, min_sizes) as landing:
            fetch_chunks(
                context.rpc,
                address,
                request,
                handle=stream.handle,
                link=self.link,
                landing=landing,
                claims=stream.claims,
                record_header=partial(self._record_header, stream),
                describe_chunk=partial(_describe_chunk, runs),
                consume_chunks=partial(self._keep_chunks, stream, plan),
                bulk=context.bulk.select_for(sum(sizes)),
            )

    def _compute_min_stored_bytes(self, fetch: Fetch, plan: StreamPlan) -> float:
        if self._is_grouped:
            return math.inf
        start, stop = fetch.tasks[0].start, fetch.tasks[-1].stop
        progress = self._progress.get(self._reception.ledger.find_stripe(start))
        is_alone = progress is None or (
            progress.unfetched_row_count == stop - start and not progress.buffered_row_count
        )
        pieces = [task.piece for task in fetch.tasks]
        return 0 if is_alone else compute_min_stored_bytes(pieces, plan.chunk_bytes)

    def _keep_chunks(self, stream: _Stream, plan: StreamPlan, chunks: list[Chunk]) -> None:
        """Seal the chunks, apart from those that wait for a merge."""
        reception, ledger = self._reception, self._reception.ledger
        wire_bytes = sum([chunk.sample.wire_bytes for chunk in chunks])
        reception.context.traffic.record_received(self.source.cluster, wire_bytes)
        with ledger.lock:
            self._require_needed()
            # The first seal wins.
            chunks = [chunk for chunk in chunks if not stream.fetches[chunk.index].is_obsolete]
            if stored := [(c.allocation, c.description) for c in chunks if c.allocation]:
                ledger.seal_chunks(*zip(*stored, strict=True))
            with self._stream_scheduler.lock:
                for chunk in chunks:
                    fetch = stream.fetches.pop(chunk.index)
                    self._complete_fetch(stream.scheduler, fetch, chunk, plan.chunk_bytes)
                    self._record_chunk(chunk, fetch, stream)
                if self._steps:
                    self._stream_scheduler.start_steps()

    def _complete_fetch(
        self, scheduler: ChunkScheduler, fetch: Fetch, chunk: Chunk, chunk_bytes: int
    ) -> None:
        """Queue the merges that are due."""
        start, row_count = fetch.tasks[0].start, fetch.tasks[-1].stop - fetch.tasks[0].start
        progress = self._progress[self._reception.ledger.find_stripe(start)]
        progress.unfetched_row_count -= row_count
        if chunk.is_private:
            progress.buffered_row_count += row_count
            progress.buffered_wire_bytes += chunk.sample.wire_bytes
        merges: list[Group | ChunkRun] = []
        if isinstance(scheduler, GroupScheduler):
            merges += filter(None, [scheduler.add_chunk(fetch, chunk, chunk.description)])
        else:
            scheduler.complete_fetch(fetch)
            if chunk.is_private:
                pieces, spans = [task.piece for task in fetch.tasks], chunk.description
                merges += progress.merger.add_chunk(start, pieces, chunk, spans, chunk_bytes)
            merges += [] if progress.unfetched_row_count else progress.merger.pop_runs()
        self._steps += [partial(self._seal_merge, scheduler, each) for each in merges]

    def _require_needed(self) -> None:
        if not self.is_running:
            raise DataUnavailableError("the rows are no longer needed")

    def _seal_merge(self, scheduler: ChunkScheduler, merge: Group | ChunkRun) -> None:
        reception = self._reception
        start = merge.tasks[0].start if isinstance(merge, Group) else merge.start
        with LazyAllocation(reception.context.store, reception.intent_id) as target:
            chunk, spans = merge.merge_chunks(target, reception.context.bulk)
            entries = build_entries(start, chunk, spans)
            with reception.ledger.lock:
                progress = self._progress.get(reception.ledger.find_stripe(start))
                if progress is None or not self.is_running:
                    return
                reception.ledger.seal_chunks([target.allocation], [entries])
                with self._stream_scheduler.lock:
                    if isinstance(scheduler, GroupScheduler) and isinstance(merge, Group):
                        scheduler.close_group(merge)
                    progress.buffered_row_count -= entries[-1].stop - start
                    progress.buffered_wire_bytes -= chunk.sample.wire_bytes
                    self._end_if_received(scheduler)

    def _record_header(self, stream: _Stream, header: StreamHeader) -> None:
        super()._record_header(stream, header)
        self._sender_cap = header.bytes_per_second or math.inf
        self.link.record_cap(self._sender_cap * len(self.source.sources))
        with self._stream_scheduler.lock:
            now, limit_seconds = time.monotonic(), self._reception.times.limit_seconds
            stream.scheduler.record_load(stream.first, header.load, now)
            if header.throttle_seconds:
                limit_seconds["cap"] += header.throttle_seconds
            if header.retry_seconds is None:
                limit_seconds["queue"] += header.queue_seconds
            else:
                seconds = now - stream.activity.start_time + header.retry_seconds
                limit_seconds["cap" if header.is_throttled else "queue"] += seconds

    def _record_chunk(self, chunk: Chunk, fetch: Fetch, stream: _Stream) -> None:
        reception, sample = self._reception, chunk.sample
        reception.record_seal()
        stream.kept_bytes += sample.wire_bytes
        stream.stored_bytes += fetch.stored_bytes
        reception.sender_bytes[fetch.holder] += sample.wire_bytes
        self._received_row_count += fetch.tasks[-1].stop - fetch.tasks[0].start
        self._received_bytes += sample.wire_bytes
        seconds = reception.times.limit_seconds
        seconds["sender_cpu"] += sample.sender_seconds
        seconds["link"] += sample.link_seconds
        seconds["receiver_cpu"] += sample.receiver_seconds
        if keys := {other.request_key for task in fetch.tasks for other in task.fetches}:
            for duplicate in (each for each in self._streams if each.first.request_key in keys):
                duplicate.handle.abort()


def _describe_chunk(
    runs: Sequence[tuple[int, list[Piece]]], chunk: Chunk
) -> list[Span] | list[LedgerEntry]:
    """Return a private chunk's spans, or else its entries. `runs` has each chunk's first row."""
    start, pieces = runs[chunk.index]
    spans = resolve_spans(pieces, chunk.header.content.spans)
    return spans if chunk.is_private else build_entries(start, chunk, spans)


def _clip_ranges(ranges: Sequence[Range], start: int, stop: int) -> list[Range]:
    return [(max(a, start), min(b, stop)) for a, b in ranges if max(a, start) < min(b, stop)]
