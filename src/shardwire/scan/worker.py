"""The sender: data-port handlers that count shards and serve chunks."""

import threading
import time
from collections.abc import Awaitable, MutableMapping
from functools import partial

from cachetools import LRUCache, TTLCache

from shardwire.context import WorkerContext
from shardwire.encoding import MAX_EFFORT, compress_blocks
from shardwire.errors import InvalidRequestError, PermissionDeniedError
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.rpc.sockets import get_round_trip_seconds
from shardwire.scan import messages
from shardwire.scan.admission import DEFERRAL_SECONDS, SenderBusyError, Slot
from shardwire.scan.bandwidth import BandwidthLimiter, ThrottledError
from shardwire.scan.batches import send_batch
from shardwire.scan.bitmap_cache import BitmapCache
from shardwire.scan.count import ShardCounter, count_extents
from shardwire.scan.engine import get_engine
from shardwire.scan.fetch import compute_chunk_checksum
from shardwire.scan.pieces import count_rows
from shardwire.scan.selection import Selection
from shardwire.scan.tickets import get_tagged_rows, verify_object_tag
from shardwire.scan.tuning import compute_stream_factor

# A small chunk does not queue behind bulk work, and compression would only delay it.
_SMALL_CHUNK_VALUE_COUNT = 2048
_MIN_COMPRESSED_BYTES = 8 << 10


class Sender:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._engine = get_engine(context)
        self._bitmaps = BitmapCache(context.config.memory_bytes)
        self._gate = context.gate
        self._limiter = BandwidthLimiter()
        self._lock = threading.Lock()
        self._selections: MutableMapping[bytes, Selection] = LRUCache(512)
        # Receivers list their pieces shortly after the coordinator's count.
        self._counters: MutableMapping[tuple[str, str], ShardCounter] = TTLCache(16384, ttl=60)
        self._revoked_tickets: MutableMapping[str, bool] = LRUCache(4096)

    def count_shard(
        self, request: messages.CountRequest, call: DataCall
    ) -> Awaitable[messages.CountResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        shard, tag = request.shard.shard, request.shard.tag
        if shard.manifest_id is not None:
            verify_object_tag(self._context.signer, selection.ticket.id, shard.manifest_id, tag)
        return self._poll_count(selection, request)

    def count_extents(
        self, request: messages.CountExtentsRequest, call: DataCall
    ) -> Awaitable[messages.CountExtentsResponse]:
        selection = self._get_selection(request.ticket, call.caller)
        return count_extents(self._engine, selection, request.batch)

    async def _poll_count(
        self, selection: Selection, request: messages.CountRequest
    ) -> messages.CountResponse:
        if (manifest_id := request.shard.shard.manifest_id) is None:
            return messages.CountResponse(True, 0)
        key, (start_row, _) = (selection.ticket.id, manifest_id), get_tagged_rows(request.shard.tag)
        counter = self._counters.get(key) or ShardCounter(self._engine, selection, start_row)
        self._counters[key] = counter
        return await counter.poll_count(request)

    def send_chunk(self, request: messages.ChunkRequest, call: DataCall) -> messages.ChunkHeader:
        try:
            return self._build_reply(request, call)
        except SenderBusyError as error:
            call.reply_payload = []
            delay = DEFERRAL_SECONDS if isinstance(error, ThrottledError) else 0.0
            return messages.ChunkHeader(
                (), 0, 0, delay, 0.0, self._gate.get_load(), is_deferred=True
            )

    def _build_reply(self, request: messages.ChunkRequest, call: DataCall) -> messages.ChunkHeader:
        selection = self._get_selection(request.ticket, call.caller)
        ticket = selection.ticket
        if not 1 <= len(request.ranges) <= messages.MAX_CHUNK_RANGE_COUNT:
            raise InvalidRequestError(
                f"a chunk needs 1 to {messages.MAX_CHUNK_RANGE_COUNT} ranges, "
                f"got {len(request.ranges)}"
            )
        for rows in request.ranges:
            verify_object_tag(self._context.signer, ticket.id, rows.extent_id, rows.tag)
        row_count = count_rows(request.ranges)
        is_small = row_count * len(ticket.column_indices) <= _SMALL_CHUNK_VALUE_COUNT

        def build_chunk() -> tuple[tuple[int, ...], int, int]:
            blocks, checksums = selection.gather_ranges(request.ranges, call.resources)
            block_sizes = tuple(map(len, blocks))
            max_effort = MAX_EFFORT if sum(block_sizes) >= _MIN_COMPRESSED_BYTES else 0
            effort = min(max(request.effort, 0), max_effort)
            call.reply_payload = list(compress_blocks(blocks, effort) if effort else blocks)
            return block_sizes, compute_chunk_checksum(request, checksums), effort

        # A distant receiver needs several times the chunks in flight for the same rate.
        share = 1 / compute_stream_factor(get_round_trip_seconds(call.stream))
        is_interactive = is_small or call.caller.kind is Access.USER
        slot = Slot(ticket.holder, ticket.id, call.stream, share, is_interactive, request.max_load)
        wait_for_budget = partial(
            self._limiter.wait_for_budget,
            ticket.holder,
            bytes_per_second=ticket.bytes_per_second,
            can_defer=request.max_load is not None,
        )
        wait_for_budget(0)
        call.resources.enter_context(self._gate.acquire_slot(slot))
        admission_time = time.monotonic()
        if is_interactive:
            block_sizes, checksum, effort = build_chunk()
        else:
            job = self._context.scheduler.get_job(ticket.holder, ticket.id)
            block_sizes, checksum, effort = job.run_task(build_chunk, call.is_abandoned)
        compute_seconds = time.monotonic() - admission_time
        wire_bytes = sum(map(len, call.reply_payload))
        self._gate.record_payload(slot, wire_bytes)
        delay = wait_for_budget(wire_bytes)
        load = self._gate.get_load()
        return messages.ChunkHeader(block_sizes, checksum, effort, delay, compute_seconds, load)

    def revoke_ticket(self, request: messages.RevokeRequest, call: DataCall) -> Empty:
        with self._lock:
            self._revoked_tickets[request.ticket_id] = True
        self._context.scheduler.cancel_job(request.ticket_id)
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
        if selection.ticket.id in self._revoked_tickets:
            raise PermissionDeniedError("the source's operator cancelled this transfer")
        self._context.authorizer.recheck_read_grant(caller, selection.ticket.array)
        return selection


def register_worker(context: WorkerContext) -> None:
    sender = Sender(context)
    context.server.register_async(messages.COUNT_SHARD, sender.count_shard)
    context.server.register_async(messages.COUNT_EXTENTS, sender.count_extents)
    context.server.register(messages.FETCH_CHUNK, sender.send_chunk)
    context.server.register(messages.FETCH_BATCH, partial(send_batch, sender.send_chunk))
    context.server.register(messages.REVOKE_TICKET, sender.revoke_ticket)
    context.server.register(messages.PROBE_WORKER, lambda request, call: Empty())
