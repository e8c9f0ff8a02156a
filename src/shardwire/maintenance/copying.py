"""Copies objects between the nodes of a cluster. The new holder pulls, compressed and verified."""

import threading
import time
from collections.abc import Iterator, MutableMapping
from contextlib import ExitStack, contextmanager

from cachetools import LRUCache

from shardwire.context import WorkerContext
from shardwire.encoding import compress_blocks
from shardwire.errors import CorruptDataError, DataUnavailableError, NodeUnreachableError
from shardwire.maintenance.jobs import Lease
from shardwire.maintenance.messages import (
    READ_OBJECT,
    RESTORE_INTENT,
    Copy,
    CopyRequest,
    ObjectHeader,
    ReadObjectRequest,
)
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.scan.admission import Slot
from shardwire.scan.fetch import receive_blocks
from shardwire.scan.scheduler import REPAIR_TENANT
from shardwire.scan.tuning import ChunkSample, LinkTuner
from shardwire.store.objects import DISCARDED_BLOCK, unpack_blocks
from shardwire.threads import create_bulk_pool

_MAX_SLOT_COUNT = 16
# Copies share a sender's link as one destination. No cluster or user can have this name.
_DESTINATION = ""
_SMALL_OBJECT_BYTES = 32 << 10
_READ_TIMEOUT = 5.0
# Extends the timeout for a large object, which is compressed before its first byte is sent.
_MIN_BYTES_PER_SECOND = 10e6
# The share of time in which a background copy may run while transfers are active.
_BACKGROUND_DUTY_CYCLE = 0.1
_MAX_BACKGROUND_PAUSE_SECONDS = 2.0
# A small copy's duration is latency and queueing, not link time, so its size bounds its pause.
_MIN_BACKGROUND_BYTES_PER_SECOND = 2e6


class Copier:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        # Bounds the node's incoming bytes in flight to this many objects.
        self.slot_count = min(_MAX_SLOT_COUNT, max(2, 2 * context.config.core_count - 2))
        self._slots = threading.Semaphore(self.slot_count)
        self._throttle_lock = threading.Lock()
        self._tuner = LinkTuner(self.slot_count // 2, self.slot_count)
        # Their next copy bypasses the wire codecs, so that a defect in those costs only time.
        self._corrupt_objects: MutableMapping[str, bool] = LRUCache(4096)
        self._corrupt_lock = threading.Lock()
        self.has_outbound_transfers = False

    def send_object(self, request: ReadObjectRequest, call: DataCall) -> ObjectHeader:
        stored = call.resources.enter_context(self._context.store.open(request.object_id))
        is_small = sum(size for _, size, _ in unpack_blocks(stored.record)) <= _SMALL_OBJECT_BYTES
        slot = Slot(_DESTINATION, request.object_id, call.stream, is_interactive=is_small)
        call.resources.enter_context(self._context.gate.acquire_slot(slot))
        start_time = time.monotonic()

        def build_reply() -> ObjectHeader:
            # A corrupt copy is found here, so that this node restores it too.
            stored.verify_blocks()
            indices = range(stored.block_count)
            blocks = {
                index: stored.get_block(index) for index in indices if stored.has_block(index)
            }
            present = list(blocks.values())
            call.reply_payload = list(
                compress_blocks(present, request.effort) if request.effort and present else present
            )
            self._context.gate.record_payload(slot, sum(map(len, call.reply_payload)))
            return ObjectHeader(
                [len(blocks.get(index, ())) for index in indices],
                [
                    value if index in blocks else None
                    for index, value in enumerate(stored.checksums)
                ],
                stored.record.exclusions,
                time.monotonic() - start_time,
            )

        return self._context.scheduler.get_job(REPAIR_TENANT, "copies").run_task(build_reply)

    def copy_objects(self, request: CopyRequest, lease: Lease) -> dict[str, str]:
        """Store the objects here under the request's intent. Return the causes of failures."""
        failures = {}
        unreachable: dict[int, str] = {}

        def copy_object(copy: Copy) -> None:
            lease.require_valid()
            if self._context.store.retag(copy.object_id, request.intent_id):
                return
            with self.acquire_slot(copy, request.is_background):
                lease.require_valid()
                try:
                    self.fetch_object(copy, request.intent_id, unreachable)
                except DataUnavailableError as error:
                    failures[copy.object_id] = str(error)

        # In a small cluster, too few requests arrive at a time to fill the slots.
        with create_bulk_pool(1 if request.is_background else self.slot_count // 2) as pool:
            list(pool.map(copy_object, request.copies))
        return failures

    @contextmanager
    def acquire_slot(self, copy: Copy, is_background: bool) -> Iterator[None]:
        is_busy = self.has_outbound_transfers or self._context.store.get_usage().reserved_bytes
        if not (is_background and is_busy):
            with self._slots:
                yield
            return
        with self._throttle_lock:
            with self._slots:
                start_time = time.monotonic()
                yield
            pause_seconds = (time.monotonic() - start_time) * (1 / _BACKGROUND_DUTY_CYCLE - 1)
            size_limit_seconds = copy.stored_bytes / _MIN_BACKGROUND_BYTES_PER_SECOND
            time.sleep(min(pause_seconds, size_limit_seconds, _MAX_BACKGROUND_PAUSE_SECONDS))

    def fetch_object(self, copy: Copy, intent_id: str, unreachable: dict[int, str]) -> None:
        """Try each source. `unreachable` records silent ones, so each costs one timeout."""
        causes = []
        sources = [node for node in copy.sources if node != self._context.config.node]
        for source in sorted(sources, key=lambda node: not self._context.directory.is_alive(node)):
            if source in unreachable:
                causes.append(unreachable[source])
                continue
            try:
                return self._fetch_from(source, copy, intent_id)
            except NodeUnreachableError as error:
                unreachable[source] = str(error)
                causes.append(str(error))
            except DataUnavailableError as error:
                causes.append(f"node {source}: {error}")
                if isinstance(error, CorruptDataError):
                    with self._corrupt_lock:
                        self._corrupt_objects[copy.object_id] = True
        raise DataUnavailableError("; ".join(causes) or "it has no other holder")

    def _fetch_from(self, source: int, copy: Copy, intent_id: str) -> None:
        context = self._context
        # The wire codecs apply only to column blocks.
        is_uncompressed = copy.is_manifest or copy.object_id in self._corrupt_objects
        effort = 0 if is_uncompressed else self._tuner.effort
        self._tuner.record_request()
        start_time = time.monotonic()
        with ExitStack() as resources:
            call = resources.enter_context(
                context.rpc.open_call(
                    context.directory.get_address(source),
                    READ_OBJECT,
                    ReadObjectRequest(copy.object_id, effort),
                    timeout=_READ_TIMEOUT + copy.stored_bytes / _MIN_BYTES_PER_SECOND,
                    handle=CallHandle(receive_window_bytes=self._tuner.window_bytes),
                )
            )
            header, header_time = call.response, time.monotonic()
            allocation = resources.enter_context(
                context.store.allocate(intent_id, header.block_sizes)
            )
            expected = {i: value for i, value in enumerate(header.checksums) if value is not None}
            blocks = allocation.blocks
            checksums, receive_time = receive_blocks(call, effort, [blocks[i] for i in expected])
            if checksums != list(expected.values()):
                raise CorruptDataError("a block of the copy does not match its checksum")
            self._tuner.record_chunk(
                ChunkSample(
                    effort=effort,
                    wire_bytes=call.payload_size,
                    stored_bytes=sum(header.block_sizes),
                    sender_compute_seconds=header.compute_seconds,
                    round_trip_seconds=call.get_round_trip_seconds(),
                    header_seconds=header_time - start_time,
                    receive_seconds=receive_time - header_time,
                    decode_seconds=time.monotonic() - receive_time,
                ),
                link_share=1 / self.slot_count,
            )
            entries = allocation.table.entries[0]
            entries[[value is None for value in header.checksums]] = DISCARDED_BLOCK
            entries.view("u8")[list(expected), -1] = checksums
            context.store.seal_extents(
                allocation,
                {copy.object_id: b""},
                retag=intent_id != RESTORE_INTENT,
                exclusions=header.exclusions,
            )
