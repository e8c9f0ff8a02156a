"""Data-port handlers that count shards and serve chunks."""

import threading
from collections.abc import Awaitable, Callable, Hashable, MutableMapping

from cachetools import LRUCache, TTLCache
from msgspec import msgpack
from msgspec.structs import replace

from shardwire.cluster.calls import PROBE_WORKER, SuspectList
from shardwire.cluster.jobs import JobTable
from shardwire.cluster.tasks import run_all
from shardwire.context import WorkerContext
from shardwire.errors import InvalidRequestError, PermissionDeniedError
from shardwire.limits import check_limit
from shardwire.model.schema import compute_cache_weight
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.scan import messages, sampling
from shardwire.scan.bitmap_cache import BitmapCache
from shardwire.scan.chunks import (
    FETCH_CHUNK,
    FETCH_OBJECT,
    MAX_CHUNK_RANGE_COUNT,
    MAX_STREAM_CHUNK_COUNT,
    MAX_STREAM_RANGE_COUNT,
    PROBE_BYTES,
    PROBE_LINK,
    ChunkRequest,
    ProbeRequest,
    StreamHeader,
)
from shardwire.scan.count import ShardCounter, count_extents
from shardwire.scan.engine import get_engine
from shardwire.scan.locating import digest_extents, locate_spans
from shardwire.scan.locating_messages import (
    DIGEST_INTERVALS,
    LOCATE_SPANS,
    DigestRequest,
    DigestResponse,
    LocateRequest,
    LocateResponse,
)
from shardwire.scan.selection import Selection
from shardwire.scan.sender import get_sender
from shardwire.scan.tickets import verify_ranges, verify_shard
from shardwire.system.checksum import compute_checksum

# The count of a shard with 50,000 selected extents takes 2.4 MB.
_MIN_COUNTER_BUDGET_BYTES = 32 << 20
_COUNTER_MEMORY_SHARE = 1 / 1024


class ScanService:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._engine = get_engine(context)
        self._bitmaps = BitmapCache(context.config.memory_bytes)
        self.sender = get_sender(context)
        self._lock = threading.Lock()
        self._selections: MutableMapping[bytes, Selection] = LRUCache(
            512, lambda selection: compute_cache_weight(selection.ticket.schema, 512)
        )
        # Receivers list their pieces shortly after the coordinator's count.
        budget_bytes = max(
            _MIN_COUNTER_BUDGET_BYTES, context.config.memory_bytes * _COUNTER_MEMORY_SHARE
        )
        self._counters: MutableMapping[Hashable, ShardCounter] = TTLCache(
            budget_bytes,
            ttl=60,
            getsizeof=lambda counter: _measure_counter(counter, budget_bytes),
        )
        self._samples = JobTable[tuple[bytes, int]](
            messages.COUNT_POLL_SECONDS, 5 * messages.COUNT_POLL_SECONDS
        )
        # What earlier jobs have sampled, which a retry continues.
        self._earlier_samples: MutableMapping[Hashable, sampling.ShardSample] = TTLCache(
            budget_bytes, ttl=60, getsizeof=lambda each: _measure_sample(each, budget_bytes)
        )
        self._revoked_tickets: MutableMapping[str, bool] = LRUCache(4096)

    def count_shard(
        self, request: messages.CountRequest, call: DataCall
    ) -> Awaitable[messages.CountResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        verify_shard(self._context.signer, selection.ticket.id, request.shard)
        return self._poll_count(selection, request)

    def count_shards(
        self, request: messages.CountBatchRequest, call: DataCall
    ) -> Awaitable[messages.CountBatchResponse]:
        first = request.first
        selection = self._get_selection(first.ticket, call.caller)
        shards = (first.shard, *request.other_shards)
        for shard in shards:
            verify_shard(self._context.signer, selection.ticket.id, shard)

        async def poll_counts() -> messages.CountBatchResponse:
            polls = (self._poll_count(selection, replace(first, shard=shard)) for shard in shards)
            return messages.CountBatchResponse(await run_all(polls))

        return poll_counts()

    def locate_spans(self, request: LocateRequest, call: DataCall) -> Awaitable[LocateResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        verify_shard(self._context.signer, selection.ticket.id, request.shard)

        async def locate_after_count() -> LocateResponse:
            if (counter := self._get_counter(selection, request.shard)) is None:
                return LocateResponse([None] * len(request.spans))
            count = messages.CountRequest(request.ticket, request.shard, 0, 0, request.suspects)
            response = await self._poll_count(selection, count)
            if response.is_complete:
                locations = await locate_spans(self._engine, selection, counter, request)
                return LocateResponse(await self.sender.admit_patches(selection.ticket, locations))
            return LocateResponse([], response.is_progressing)

        return locate_after_count()

    def sample_shard(
        self, request: sampling.SampleRequest, call: DataCall
    ) -> Awaitable[sampling.SampleResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        verify_shard(self._context.signer, selection.ticket.id, request.shard)
        sampling.check_sample_request(selection, request)
        offset, request = request.offset, replace(request, offset=0)
        key = _get_key(selection, request.shard, 0), replace(request, ticket=b"", suspects=())

        def save_sample(sample: sampling.ShardSample) -> None:
            self._earlier_samples[key] = sample

        async def sample_after_count() -> tuple[bytes, int]:
            if (counter := self._get_counter(selection, request.shard)) is None:
                raise InvalidRequestError("an empty shard has no sample")
            count = messages.CountRequest(request.ticket, request.shard, 0, 0, request.suspects)
            while not (await counter.poll_count(count)).is_complete:
                pass
            if earlier := self._earlier_samples.get(key):
                # Restarts its ttl.
                save_sample(earlier)
            arguments = selection, counter, request, earlier, save_sample
            encoded = msgpack.encode(await sampling.sample_shard(self._engine, *arguments))
            return encoded, compute_checksum(encoded)

        async def poll_sample() -> sampling.SampleResponse:
            result = await self._samples.poll_job(request, sample_after_count, keeps_result=True)
            if result is None:
                return sampling.SampleResponse(selection.job.is_busy)
            encoded, checksum = result
            page = encoded[offset : offset + sampling.SAMPLE_PAGE_BYTES]
            return sampling.SampleResponse(False, len(encoded), checksum, page)

        return poll_sample()

    def sample_extents(
        self, request: sampling.SampleExtentsRequest, call: DataCall
    ) -> Awaitable[sampling.SampleExtentsResponse]:
        selection = self._get_selection(request.shard_request.ticket, call.caller)
        return sampling.sample_extents(self._engine, selection, request)

    def digest_extents(self, request: DigestRequest, call: DataCall) -> Awaitable[DigestResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        return digest_extents(self._engine, selection, request)

    def count_extents(
        self, request: messages.CountExtentsRequest, call: DataCall
    ) -> Awaitable[messages.CountExtentsResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        return count_extents(self._engine, selection, request.batch)

    async def _poll_count(
        self, selection: Selection, request: messages.CountRequest
    ) -> messages.CountResponse:
        if (counter := self._get_counter(selection, request.shard, request.lost_row_count)) is None:
            return messages.CountResponse(True)
        try:
            return await counter.poll_count(request)
        finally:
            # The cache measures a counter only when it is inserted.
            self._counters[_get_key(selection, request.shard, request.lost_row_count)] = counter

    def _get_counter(
        self, selection: Selection, signed: messages.SignedShard, lost_row_count: int = 0
    ) -> ShardCounter | None:
        if signed.shard.manifest_id is None:
            return None
        key = _get_key(selection, signed, lost_row_count)
        counter = self._counters.get(key) or ShardCounter(self._engine, selection, signed)
        self._counters[key] = counter
        return counter

    def send_chunk(self, request: ChunkRequest, call: DataCall) -> Callable[[], StreamHeader]:
        selection = self._get_selection(request.ticket, call.caller)
        counts = request.range_counts or (len(request.ranges),)
        check_limit("chunk count of a request", len(counts), MAX_STREAM_CHUNK_COUNT)
        check_limit("range count of a request", len(request.ranges), MAX_STREAM_RANGE_COUNT)
        is_tiling = sum(counts) == len(request.ranges)
        if not (is_tiling and min(counts) >= 1 and max(counts) <= MAX_CHUNK_RANGE_COUNT):
            raise InvalidRequestError(
                f"a chunk needs 1 to {MAX_CHUNK_RANGE_COUNT} ranges, got {list(counts)} of "
                f"{len(request.ranges)}"
            )
        verify_ranges(self._context.signer, selection.ticket.id, request.ranges)
        return self.sender.prepare_rows(selection, request, call)

    def send_probe(self, request: ProbeRequest, call: DataCall) -> Empty:
        is_own_copy = call.caller.kind is Access.NODE and not request.ticket
        if (
            is_own_copy
            or not self._get_selection(request.ticket, call.caller).ticket.bytes_per_second
        ):
            call.reply_payload = [bytes(PROBE_BYTES)]
        return Empty()

    def revoke_ticket(self, request: messages.RevokeRequest, call: DataCall) -> Empty:
        with self._lock:
            self._revoked_tickets[request.ticket_id] = True
        self._context.scheduler.cancel_job(request.ticket_id)
        self.sender.abort_streams(request.ticket_id)
        return Empty()

    def _get_selection(self, signed_ticket: bytes, caller: Caller) -> Selection:
        with self._lock:
            selection = self._selections.get(signed_ticket)
        if selection is None:
            ticket = self._context.signer.verify(signed_ticket, messages.ScanTicket)
            selection = Selection(self._context, ticket, self._bitmaps)
            with self._lock:
                self._selections[signed_ticket] = selection
        if caller.kind is not Access.NODE and caller.name != selection.ticket.holder:
            raise PermissionDeniedError(f"the scan ticket was not issued to {caller.name!r}")
        if caller.job and not selection.ticket.id.partition("/")[2].startswith(caller.scope):
            raise PermissionDeniedError("the scan ticket was issued to another job or cluster")
        if selection.ticket.id in self._revoked_tickets:
            raise PermissionDeniedError("the source's operator cancelled this transfer")
        self._context.authorizer.recheck_read_grant(
            caller, selection.ticket.array, selection.ticket.version_id
        )
        return selection


def _get_key(selection: Selection, signed: messages.SignedShard, lost_row_count: int) -> Hashable:
    """A count that began before the pin may be of another version, with other row indices."""
    ticket = selection.ticket
    return ticket.id, ticket.version_id, signed.shard.manifest_id, lost_row_count


def _measure_sample(sample: sampling.ShardSample, budget_bytes: float) -> float:
    rank_bytes = sum(len(part.ranks) + len(part.text_sizes) for part in sample.parts)
    return min(sampling.measure_parts(sample.parts) + rank_bytes, budget_bytes)


def _measure_counter(counter: ShardCounter, budget_bytes: float) -> float:
    # The counters of one ticket's shards share a schema, but a ticket may have only one.
    schema_weight = compute_cache_weight(counter.serialized_schema, int(budget_bytes) // 2)
    return min(counter.byte_count + schema_weight, budget_bytes / 2)


def register_worker(context: WorkerContext) -> None:
    service = ScanService(context)
    context.server.register_async(messages.COUNT_SHARD, service.count_shard)
    context.server.register_async(messages.COUNT_SHARDS, service.count_shards)
    context.server.register_async(messages.COUNT_EXTENTS, service.count_extents)
    context.server.register_async(sampling.SAMPLE_SHARD, service.sample_shard)
    context.server.register_async(sampling.SAMPLE_EXTENTS, service.sample_extents)
    context.server.register_async(LOCATE_SPANS, service.locate_spans)
    context.server.register_async(DIGEST_INTERVALS, service.digest_extents)
    context.server.register_stream(FETCH_CHUNK, service.send_chunk)
    context.server.register_stream(FETCH_OBJECT, service.sender.prepare_objects)
    context.server.register(PROBE_LINK, service.send_probe)
    context.server.register(messages.REVOKE_TICKET, service.revoke_ticket)
    context.server.register(
        PROBE_WORKER,
        lambda *_: SuspectList(frozenset(get_engine(context).peers.list_quiet_nodes())),
    )
