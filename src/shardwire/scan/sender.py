"""Admits a request for chunks, and lends its blocks and its connection to a bulk process."""

import asyncio
import math
import operator
import time
from bisect import bisect_right
from collections.abc import Callable, Sequence
from functools import cache, partial
from itertools import accumulate
from typing import TypeVar

from msgspec.structs import replace

from shardwire.bulk.channel import ChannelClosedError
from shardwire.bulk.pool import BulkPool
from shardwire.concurrency import fibers
from shardwire.concurrency.cancellation import watch_cancellation
from shardwire.context import WorkerContext
from shardwire.encoding import SELECTED_ROWS, SIZE, STORED_BYTES, BlockTable
from shardwire.model.traffic import CLIENTS_PEER
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.protocol import describe_error
from shardwire.rpc.streams import MAX_SILENCE_SECONDS, Stream
from shardwire.scan import chunk_writer
from shardwire.scan.admission import FairGate, SenderBusyError, Slot
from shardwire.scan.bandwidth import BandwidthLimiter, ThrottledError
from shardwire.scan.chunk_writer import SendResult
from shardwire.scan.chunks import (
    LEASE_SECONDS,
    ChunkOptions,
    ChunkRequest,
    ObjectRequest,
    StreamHeader,
)
from shardwire.scan.locating_messages import Location
from shardwire.scan.messages import ScanTicket
from shardwire.scan.scheduler import REPAIR_TENANT, Job
from shardwire.scan.selection import Selection
from shardwire.scan.tickets import read_tags

Result = TypeVar("Result")

# A slow link must deliver a reply within its timeout.
_MAX_REPLY_PATCH_BYTES = 1 << 20


class Sender:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._gate = FairGate(context.config.core_count)
        self._limiter = BandwidthLimiter()

    def prepare_rows(
        self, selection: Selection, request: ChunkRequest, call: DataCall
    ) -> Callable[[], StreamHeader]:
        """Compile on this thread, and return the rest of the handler, which a fiber can run.

        The caller has checked that the selection's ticket covers the ranges.
        """
        try:
            # A receiver that timed out would cancel the compilation, and start it again.
            with watch_cancellation(call.send_heartbeat):
                selection.compile_expressions()
        except SenderBusyError as error:
            return partial(self._build_deferral, error, selection.ticket.bytes_per_second)
        return partial(self._send_rows, selection, request, call)

    def _send_rows(
        self, selection: Selection, request: ChunkRequest, call: DataCall
    ) -> StreamHeader:
        ticket, rate = selection.ticket, selection.ticket.bytes_per_second
        slot = Slot(ticket.holder, ticket.id, call.stream)
        try:
            send_time = 0.0 if rate is None else self._charge_cap(slot, request, rate, call)
            header = self._admit_request(slot, request.options, call)
            leasing = selection.lease_ranges(
                request.ranges, partial(_run_task, selection.job, call)
            )
            # A filter with keys may have been evicted since.
            run = fibers.run_blocking if ticket.subset.keys else operator.call
            lease = run(call.resources.enter_context, leasing)
        except SenderBusyError as error:
            return self._build_deferral(error, rate)
        # A cap is charged for the first chunk only.
        seconds = LEASE_SECONDS if rate is None else 0.0
        send = partial(chunk_writer.send_rows, request=request, lease=lease, lease_seconds=seconds)
        # Few stored bytes can be gathered, computed or decoded to many.
        bulk = self._select_pool([lease.table])
        bulk = bulk or self._context.bulk.select_for(_estimate_stored_bytes(request))
        is_costly = lease.has_computed_columns or request.arrow_schema is not None
        self._set_records(slot, call, request, send, bulk, is_costly=is_costly)
        if (delay_seconds := send_time - time.monotonic()) > 0:
            fibers.sleep(delay_seconds)
        return replace(header, bytes_per_second=rate, throttle_seconds=max(0.0, delay_seconds))

    def prepare_objects(self, request: ObjectRequest, call: DataCall) -> Callable[[], StreamHeader]:
        opened = map(
            call.resources.enter_context, map(self._context.store.open, request.object_ids)
        )
        objects = [(stored.get_table(), stored.record.exclusions) for stored in opened]
        return partial(self.send_objects, request, call, objects)

    def send_objects(
        self,
        request: ObjectRequest,
        call: DataCall,
        objects: Sequence[tuple[BlockTable, tuple[bytes, ...]]],
        stored_ids: Sequence[str] = (),
    ) -> StreamHeader:
        """`stored_ids` have the blocks, if those are not the objects that the request names."""
        slot = Slot(REPAIR_TENANT, REPAIR_TENANT, call.stream)
        try:
            header = self._admit_request(slot, request.options, call)
        except SenderBusyError as error:
            return self._build_deferral(error)
        send = partial(
            chunk_writer.send_objects, request=request, objects=objects, lease_seconds=LEASE_SECONDS
        )
        bulk = self._select_pool([table for table, _ in objects])
        self._set_records(slot, call, request, send, bulk, stored_ids=stored_ids)
        return header

    async def admit_patches(
        self, ticket: ScanTicket, locations: list[Location | None]
    ) -> list[Location | None]:
        """Return the first locations, as far as the ticket's cap lets their patches go now."""
        sizes = (each.patch.byte_count if each and each.patch else 0 for each in locations)
        totals = list(accumulate(sizes, initial=0))
        rate = ticket.bytes_per_second or math.inf
        max_bytes = min(rate * MAX_SILENCE_SECONDS, _MAX_REPLY_PATCH_BYTES)
        count, now = max(1, bisect_right(totals, max_bytes) - 1), time.monotonic()
        if ticket.bytes_per_second and totals[-1]:
            try:
                seconds, requester = totals[count] / rate, (ticket.id, rate)
                send_time = self._limiter.schedule_payload(ticket.holder, seconds, now, requester)
            except ThrottledError as error:
                send_time, count = now + error.retry_seconds, 0
            await asyncio.sleep(send_time - now)
        if totals[count]:
            self._context.traffic.record_sent(ticket.holder, totals[count])
        return locations[:count]

    def abort_streams(self, ticket_id: str) -> None:
        """Send no further byte for a revoked ticket."""
        self._gate.abort_slots(ticket_id)

    def _charge_cap(self, slot: Slot, request: ChunkRequest, rate: float, call: DataCall) -> float:
        """Return when the reply may start. The call's end corrects the estimate of its size."""
        expected_bytes = _estimate_stored_bytes(request.list_chunk_requests()[0])
        # Credit is a duration, so it must not outlast a change of the rate.
        destination, requester = slot.destination, (slot.ticket_id, rate)
        slot.byte_count = expected_bytes
        send_time = self._limiter.schedule_payload(
            destination, expected_bytes / rate, time.monotonic(), requester
        )

        def correct_charge() -> None:
            sent_bytes = slot.byte_count if call.send_records else 0
            self._limiter.correct_charge(
                destination, (sent_bytes - expected_bytes) / rate, requester
            )

        call.resources.callback(correct_charge)
        return send_time

    def _admit_request(self, slot: Slot, options: ChunkOptions, call: DataCall) -> StreamHeader:
        start_time = time.monotonic()
        call.resources.enter_context(self._gate.acquire_slot(slot, options.max_load))
        return StreamHeader(
            load=self._gate.get_load() - 1,
            core_count=self._context.config.core_count,
            queue_seconds=time.monotonic() - start_time,
        )

    def _select_pool(self, tables: Sequence[BlockTable]) -> BulkPool | None:
        return self._context.bulk.select_for(sum(int(t.entries[..., SIZE].sum()) for t in tables))

    def _set_records(
        self,
        slot: Slot,
        call: DataCall,
        request: ChunkRequest | ObjectRequest,
        send: Callable[[Stream], SendResult],
        bulk: BulkPool | None,
        *,
        is_costly: bool = False,
        stored_ids: Sequence[str] = (),
    ) -> None:
        context = self._context

        def send_records(stream: Stream) -> None:
            slot.send_time = time.monotonic()
            with watch_cancellation(call.require_active):
                if bulk is not None:
                    result = bulk.run(send, stream, is_link_bound=request.options.is_link_bound)
                else:
                    result = fibers.run_blocking(send, stream) if is_costly else send(stream)
            self._gate.record_payload(slot, result.wire_bytes)
            context.traffic.record_sent(self._get_peer(call.caller), result.wire_bytes)
            if result.suspect_ids:
                fibers.run_blocking(
                    context.store.report_corruption, stored_ids or result.suspect_ids
                )

        call.send_records = send_records

    def _get_peer(self, caller: Caller) -> str:
        if caller.kind is Access.USER:
            return CLIENTS_PEER
        return self._context.config.cluster if caller.kind is Access.NODE else caller.name

    def _build_deferral(self, error: SenderBusyError, rate: float | None = None) -> StreamHeader:
        return StreamHeader(
            load=self._gate.get_load(),
            bytes_per_second=rate,
            retry_seconds=error.retry_seconds,
            is_throttled=isinstance(error, ThrottledError),
        )


@cache
def get_sender(context: WorkerContext) -> Sender:
    return Sender(context)


def _run_task(job: Job, call: DataCall, function: Callable[[], Result]) -> Result:
    """Give work whose cost the user's expressions decide a turn on the scheduler.

    This runs inside the stream, whose writer sends the heartbeats and reports a ShardwireError.
    """
    try:
        return fibers.wait_for_result(job.submit_task(function, call.is_abandoned))
    except ChannelClosedError:
        # The stream's bulk process has exited, which its pool handles.
        raise
    except Exception as error:
        raise describe_error("fetch", error).to_exception() from None


def _estimate_stored_bytes(request: ChunkRequest) -> int:
    sizes = read_tags(request.ranges)["sizes"].tolist()
    return sum(
        int(size[STORED_BYTES] * min(max((rows.stop - rows.start) / size[SELECTED_ROWS], 0), 1))
        for rows, size in zip(request.ranges, sizes, strict=True)
    )
