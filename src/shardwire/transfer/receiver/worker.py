"""The receiver: data-port handlers with which a coordinator reserves, pulls and discards."""

import asyncio
import math
import threading
import time
from collections.abc import Awaitable, Callable, MutableMapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

from cachetools import LRUCache
from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.errors import InsufficientMemoryError, StaleEpochError
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty
from shardwire.scan.fetch_pool import FetchPool
from shardwire.transfer.receiver import messages
from shardwire.transfer.receiver.ledger import load_ledger
from shardwire.transfer.receiver.messages import (
    MAX_POLL_SECONDS,
    MIN_POLL_SECONDS,
    Fence,
    ReceiveRequest,
)
from shardwire.transfer.receiver.part_job import PartJob
from shardwire.transfer.reuse.matching import register_reuse

# A restart discards the chunks in flight, so only a job that is idle this long gets new holders.
_IDLE_SECONDS = 1.0
# Longer than a takeover. The ledger outlives the job, so a later coordinator still resumes.
_MAX_POLL_GAP_SECONDS = 15.0


class _Assignment(NamedTuple):
    job: PartJob
    # The coordinator's latest request, which may be newer than the job's.
    request: ReceiveRequest
    poll_time: float


class Receiver:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._pool = FetchPool(context.config.core_count)
        self._lock = threading.Lock()
        self._assignments: dict[str, _Assignment] = {}
        # The highest epoch seen for each recent attempt; infinite once it is discarded.
        self._epochs: MutableMapping[str, float] = LRUCache(4096)
        self._dropped_parts: MutableMapping[str, None] = LRUCache(4096)
        self._completions = WeakKeyDictionary[PartJob, asyncio.Future[None]]()
        self._is_expiry_running = False

    def reserve_memory(self, request: messages.ReserveRequest, call: DataCall) -> messages.Capacity:
        store, intent_id, refusal = self._context.store, request.fence.intent_id, None
        with self._lock:
            self._check_fence(request.fence)
            self._free_unused(request)
            try:
                if intent_id not in request.closed_intent_ids:
                    self._set_reservations(request)
            except InsufficientMemoryError as error:
                refusal = str(error)
        intent_ids = (intent_id, request.copy_intent_id)
        row_bytes, copied_bytes = map(store.get_held_bytes, intent_ids)
        attempt_bytes = row_bytes + copied_bytes + sum(map(store.get_reserved_bytes, intent_ids))
        return messages.Capacity(
            store.get_available_bytes(),
            store.incarnation,
            row_bytes,
            copied_bytes,
            attempt_bytes,
            refusal,
        )

    def get_capacity(self, request: Empty, call: DataCall) -> messages.Capacity:
        return messages.Capacity(self._context.store.get_available_bytes())

    def receive_part(
        self, request: ReceiveRequest, call: DataCall
    ) -> Awaitable[messages.PartStatus]:
        with self._lock:
            self._check_fence(request.fence)
            job = self._ensure_job(request)
        return self._wait_for_status(job, MIN_POLL_SECONDS)

    def poll_part(
        self, request: messages.PollRequest, call: DataCall
    ) -> Awaitable[messages.PollResponse]:
        with self._lock:
            self._check_fence(request.fence)
            assignment = self._assignments.get(request.part_id)
            job = self._ensure_job(assignment.request) if assignment else None

        async def wait_for_response() -> messages.PollResponse:
            timeout = min(request.wait_seconds, MAX_POLL_SECONDS)
            return messages.PollResponse(await self._wait_for_status(job, timeout) if job else None)

        return wait_for_response()

    async def _wait_for_status(self, job: PartJob, timeout: float) -> messages.PartStatus:
        if job not in self._completions:
            self._completions[job] = asyncio.wrap_future(job.finished)
        await asyncio.wait([self._completions[job]], timeout=max(0.0, timeout))
        return job.get_status()

    def _free_unused(self, request: messages.ReserveRequest) -> None:
        store, intent_id = self._context.store, request.fence.intent_id
        if intent_id in request.closed_intent_ids:
            self._epochs[intent_id] = math.inf
            self._remove_jobs(lambda item: item.request.fence.intent_id == intent_id)
        for closed_id in request.closed_intent_ids:
            store.close_intent(closed_id)
        for part_id in set(request.dropped_part_ids).difference(self._dropped_parts):
            self._dropped_parts[part_id] = None
            if assignment := self._assignments.pop(part_id, None):
                assignment.job.stop()
            entries = load_ledger(store, intent_id, messages.Part(part_id, 0, 0, 0, 0))
            store.free([entry.extent_id for entry in entries], intent_id)

    def _set_reservations(self, request: messages.ReserveRequest) -> None:
        store = self._context.store

        def set_total(intent_id: str, byte_count: int) -> None:
            if byte_count:
                store.reserve(intent_id, byte_count, includes_held=True)
            else:
                store.release_reservation(intent_id)

        try:
            set_total(request.fence.intent_id, request.byte_count)
        except InsufficientMemoryError:
            store.release_reservation(request.copy_intent_id)
            set_total(request.fence.intent_id, request.byte_count)
        # Page rounding can take the rows past byte_count. The attempt's total stays as planned.
        excess_bytes = max(0, store.get_held_bytes(request.fence.intent_id) - request.byte_count)
        excess_bytes = min(excess_bytes, request.byte_count, request.copy_bytes)
        set_total(request.copy_intent_id, request.copy_bytes - excess_bytes)

    def _check_fence(self, fence: Fence) -> None:
        highest_epoch = self._epochs.get(fence.intent_id, 0)
        if fence.epoch < highest_epoch:
            raise StaleEpochError(f"epoch {fence.epoch} is older than epoch {highest_epoch}")
        self._epochs[fence.intent_id] = fence.epoch

    def _ensure_job(self, request: ReceiveRequest) -> PartJob:
        if request.part.id in self._dropped_parts:
            raise StaleEpochError(f"part {request.part.id} was moved to other nodes")
        assignment = self._assignments.get(request.part.id)
        job = assignment.job if assignment else None
        if job is None or _needs_restart(job, request):
            if job is not None:
                job.stop()
            job = PartJob(self._context, self._pool, request, job)
        elif (request.ticket, request.fence) != (job.request.ticket, job.request.fence):
            # The ticket carries the source's rate limit. Its ID, and so every tag, is unchanged.
            job.request = replace(job.request, ticket=request.ticket, fence=request.fence)
        self._assignments[request.part.id] = _Assignment(job, request, time.monotonic())
        if not self._is_expiry_running:
            self._is_expiry_running = True
            threading.Thread(target=self._expire_jobs, daemon=True).start()
        return job

    def _expire_jobs(self) -> None:
        while True:
            time.sleep(1)
            with self._lock:
                self._remove_jobs(
                    lambda item: time.monotonic() - item.poll_time > _MAX_POLL_GAP_SECONDS
                )
                if not self._assignments:
                    self._is_expiry_running = False
                    return

    def _remove_jobs(self, predicate: Callable[[_Assignment], bool]) -> None:
        for assignment in list(filter(predicate, self._assignments.values())):
            assignment.job.stop()
            del self._assignments[assignment.request.part.id]


def _needs_restart(job: PartJob, request: ReceiveRequest) -> bool:
    if any(node in job.holder_incarnations for node in request.lost_holders):
        return True
    if job.finished.done():
        return not job.is_intact()
    if request is job.request:
        return False
    # Repair on the source may have changed the holders.
    old_shards, new_shards = ([s.shard for s in r.sources] for r in (job.request, request))
    if old_shards == new_shards and job.request.addresses == request.addresses:
        return False
    idle_seconds = job.get_status().idle_seconds
    return idle_seconds is None or idle_seconds > _IDLE_SECONDS


def register_worker(context: WorkerContext) -> None:
    receiver = Receiver(context)
    register_reuse(context)
    context.server.register(messages.RESERVE, receiver.reserve_memory)
    context.server.register(messages.GET_CAPACITY, receiver.get_capacity)
    context.server.register_async(messages.RECEIVE_PART, receiver.receive_part)
    context.server.register_async(messages.POLL_PART, receiver.poll_part)
