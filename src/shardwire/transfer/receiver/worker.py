"""The receiver: data-port handlers with which a coordinator reserves, pulls and discards."""

import math
import threading
import time
from collections.abc import Callable, MutableMapping
from typing import NamedTuple

from cachetools import LRUCache
from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.errors import StaleEpochError
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty
from shardwire.transfer.receiver import messages
from shardwire.transfer.receiver.messages import (
    MAX_POLL_SECONDS,
    MIN_POLL_SECONDS,
    Fence,
    ReceiveRequest,
)
from shardwire.transfer.receiver.part_job import PartJob
from shardwire.transfer.receiver.streams import StreamPool
from shardwire.transfer.relay import seal_relayed_chunks

# A restart discards the chunks in flight, so only a job that is idle this long gets new holders.
_IDLE_SECONDS = 1.0
# Longer than a takeover. The ledger outlives the job, so a later coordinator still resumes.
_ORPHAN_SECONDS = 15.0


class _Assignment(NamedTuple):
    job: PartJob
    # The coordinator's latest request, which may be newer than the job's.
    request: ReceiveRequest
    poll_time: float


class Receiver:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._pool = StreamPool(context.config.core_count)
        self._lock = threading.Lock()
        self._assignments: dict[str, _Assignment] = {}
        # The highest epoch seen for each recent attempt; infinite once it is discarded.
        self._epochs: MutableMapping[str, float] = LRUCache(4096)
        self._is_expiry_running = False

    def reserve_memory(self, request: messages.ReserveRequest, call: DataCall) -> messages.Capacity:
        """Reserve byte_count for the attempt, less what it has already stored under its plan."""
        store, intent_id = self._context.store, request.fence.intent_id
        with self._lock:
            self._check_fence(request.fence)
            byte_count = request.byte_count
            if request.is_new_plan:
                self._remove_jobs(lambda item: item.request.fence.intent_id == intent_id)
            elif byte_count:
                byte_count -= sum(stored.stored_bytes for stored in store.list_objects(intent_id))
            if byte_count > 0:
                store.reserve(intent_id, byte_count)
            else:
                store.release_reservation(intent_id)
        return self.get_capacity(Empty(), call)

    def get_capacity(self, request: Empty, call: DataCall) -> messages.Capacity:
        usage = self._context.store.get_usage()
        return messages.Capacity(usage.free_bytes)

    def receive_part(self, request: ReceiveRequest, call: DataCall) -> messages.PartStatus:
        with self._lock:
            self._check_fence(request.fence)
            job = self._ensure_job(request)
        job.finished.wait(MIN_POLL_SECONDS)
        return job.get_status()

    def poll_part(self, request: messages.PollRequest, call: DataCall) -> messages.PollResponse:
        with self._lock:
            self._check_fence(request.fence)
            if request.part_id not in self._assignments:
                return messages.PollResponse(None)
            job = self._ensure_job(self._assignments[request.part_id].request)
        job.finished.wait(min(request.wait_seconds, MAX_POLL_SECONDS))
        return messages.PollResponse(job.get_status())

    def discard_attempt(self, fence: Fence, call: DataCall) -> Empty:
        """Free an attempt's memory. The caller has committed its abort to the catalog."""
        store, intent_id = self._context.store, fence.intent_id
        with self._lock:
            self._epochs[intent_id] = math.inf
            self._remove_jobs(lambda item: item.request.fence.intent_id == intent_id)
        store.release_reservation(intent_id)
        store.free([stored.id for stored in store.list_objects(intent_id)], intent_id)
        return Empty()

    def _check_fence(self, fence: Fence) -> None:
        highest_epoch = self._epochs.get(fence.intent_id, 0)
        if fence.epoch < highest_epoch:
            raise StaleEpochError(f"epoch {fence.epoch} is older than epoch {highest_epoch}")
        self._epochs[fence.intent_id] = fence.epoch

    def _ensure_job(self, request: ReceiveRequest) -> PartJob:
        assignment = self._assignments.get(request.part.id)
        job = assignment.job if assignment else None
        if job is None or _needs_restart(job, request):
            if job is None:
                seal_relayed_chunks(self._context.store, request)
            else:
                job.stop()
            job = PartJob(self._context, self._pool, request, job)
        elif request.ticket != job.request.ticket:
            # The ticket carries the source's rate limit. Its ID, and so every tag, is unchanged.
            job.request = replace(job.request, ticket=request.ticket)
        self._assignments[request.part.id] = _Assignment(job, request, time.monotonic())
        if not self._is_expiry_running:
            self._is_expiry_running = True
            threading.Thread(target=self._expire_jobs, daemon=True).start()
        return job

    def _expire_jobs(self) -> None:
        while True:
            time.sleep(1)
            with self._lock:
                self._remove_jobs(lambda item: time.monotonic() - item.poll_time > _ORPHAN_SECONDS)
                if not self._assignments:
                    self._is_expiry_running = False
                    return

    def _remove_jobs(self, predicate: Callable[[_Assignment], bool]) -> None:
        for assignment in list(filter(predicate, self._assignments.values())):
            assignment.job.stop()
            del self._assignments[assignment.request.part.id]


def _needs_restart(job: PartJob, request: ReceiveRequest) -> bool:
    if job.finished.is_set():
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
    context.server.register(messages.RESERVE, receiver.reserve_memory)
    context.server.register(messages.GET_CAPACITY, receiver.get_capacity)
    context.server.register(messages.RECEIVE_PART, receiver.receive_part)
    context.server.register(messages.POLL_PART, receiver.poll_part)
    context.server.register(messages.DISCARD_ATTEMPT, receiver.discard_attempt)
