"""The receiver: data-port handlers with which a coordinator reserves, pulls and discards."""

import math
import threading
import time
from collections.abc import Callable, MutableMapping

from cachetools import LRUCache

from shardwire.context import WorkerContext
from shardwire.errors import StaleEpochError
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty
from shardwire.transfer import messages
from shardwire.transfer.messages import Fence, ReceiveRequest
from shardwire.transfer.part_job import PartJob
from shardwire.transfer.streams import StreamPool

_POLL_SECONDS = 0.2
# Longer than a takeover. The ledger outlives the job, so a later coordinator still resumes.
_ORPHAN_SECONDS = 15.0


class Receiver:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._pool = StreamPool(context.config.core_count)
        self._lock = threading.Lock()
        self._jobs: dict[str, PartJob] = {}
        self._poll_times: dict[str, float] = {}
        # The highest epoch seen for each recent attempt; infinite once it is discarded.
        self._epochs: MutableMapping[str, float] = LRUCache(4096)
        self._is_expiry_running = False

    def reserve_memory(self, request: messages.ReserveRequest, call: DataCall) -> Empty:
        """Reserve byte_count for the attempt, less what it has already stored."""
        store, intent_id = self._context.store, request.fence.intent_id
        with self._lock:
            self._check_fence(request.fence)
            stored_bytes = sum(stored.stored_bytes for stored in store.list_objects(intent_id))
            if request.byte_count > stored_bytes:
                store.reserve(intent_id, request.byte_count - stored_bytes)
            else:
                store.release_reservation(intent_id)
        return Empty()

    def get_capacity(self, request: Empty, call: DataCall) -> messages.Capacity:
        usage = self._context.store.get_usage()
        return messages.Capacity(usage.budget_bytes - usage.used_bytes - usage.reserved_bytes)

    def receive_part(self, request: ReceiveRequest, call: DataCall) -> messages.PartStatus:
        with self._lock:
            self._check_fence(request.fence)
            job = self._jobs.get(request.part.id)
            if job is None or _needs_restart(job, request):
                if job is not None:
                    job.stop()
                job = self._jobs[request.part.id] = PartJob(self._context, self._pool, request, job)
            self._poll_times[request.part.id] = time.monotonic()
            if not self._is_expiry_running:
                self._is_expiry_running = True
                threading.Thread(target=self._expire_jobs, daemon=True).start()
        job.finished.wait(_POLL_SECONDS)
        return job.get_status()

    def discard_attempt(self, fence: Fence, call: DataCall) -> Empty:
        """Free an attempt's memory. The caller has committed its abort to the catalog."""
        store, intent_id = self._context.store, fence.intent_id
        with self._lock:
            self._epochs[intent_id] = math.inf
            self._remove_jobs(lambda job: job.request.fence.intent_id == intent_id)
        store.release_reservation(intent_id)
        store.free([stored.id for stored in store.list_objects(intent_id)], intent_id)
        return Empty()

    def _check_fence(self, fence: Fence) -> None:
        highest_epoch = self._epochs.get(fence.intent_id, 0)
        if fence.epoch < highest_epoch:
            raise StaleEpochError(f"epoch {fence.epoch} is older than epoch {highest_epoch}")
        self._epochs[fence.intent_id] = fence.epoch

    def _expire_jobs(self) -> None:
        def is_orphaned(job: PartJob) -> bool:
            return time.monotonic() - self._poll_times[job.request.part.id] > _ORPHAN_SECONDS

        while True:
            time.sleep(1)
            with self._lock:
                self._remove_jobs(is_orphaned)
                if not self._jobs:
                    self._is_expiry_running = False
                    return

    def _remove_jobs(self, predicate: Callable[[PartJob], bool]) -> None:
        for job in list(filter(predicate, self._jobs.values())):
            job.stop()
            del self._jobs[job.request.part.id], self._poll_times[job.request.part.id]


def _needs_restart(job: PartJob, request: ReceiveRequest) -> bool:
    if job.finished.is_set():
        return not job.is_intact()
    # Repair on the source has changed the holders.
    old_shards, new_shards = ([s.shard for s in r.sources] for r in (job.request, request))
    return old_shards != new_shards or job.request.addresses != request.addresses


def register_worker(context: WorkerContext) -> None:
    receiver = Receiver(context)
    context.server.register(messages.RESERVE, receiver.reserve_memory)
    context.server.register(messages.GET_CAPACITY, receiver.get_capacity)
    context.server.register(messages.RECEIVE_PART, receiver.receive_part)
    context.server.register(messages.DISCARD_ATTEMPT, receiver.discard_attempt)
