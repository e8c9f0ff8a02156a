"""The receiver: data-port handlers with which a coordinator reserves, assigns and assembles."""

import math
import time
from collections.abc import Awaitable, MutableMapping

from cachetools import LRUCache
from msgspec.structs import replace

from shardwire.concurrency.locks import create_short_lock
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.concurrency.thread_starts import start_background_thread
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, StaleEpochError
from shardwire.maintenance.jobs import Lease, register_job
from shardwire.model.metadata import Shard
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty
from shardwire.scan.stream_scheduler import get_stream_scheduler
from shardwire.transfer.key_resending import register_key_resending
from shardwire.transfer.receiver import messages
from shardwire.transfer.receiver.assembly import assemble_shard, fetch_extent_page
from shardwire.transfer.receiver.assigned_work import AssignedWork
from shardwire.transfer.receiver.ledger import Ledger
from shardwire.transfer.receiver.messages import (
    MAX_POLL_SECONDS,
    MIN_POLL_SECONDS,
    Assignment,
    Fence,
    PollResponse,
)
from shardwire.transfer.reuse.matching import register_reuse
from shardwire.transfer.shuffle.work import ShuffleWork, register_shuffle

# Longer than a takeover. The ledger outlives the jobs, so a later coordinator still resumes.
_MAX_POLL_GAP_SECONDS = 15.0
_EXTENTS_PER_PAGE = 1024


class Receiver:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._stream_scheduler = get_stream_scheduler(context)
        # A thread for each core also bounds the private memory of the bulk processes.
        self._shuffle_pool = ThreadPool(context.config.core_count, "shuffle")
        self._lock = create_short_lock()
        # By intent ID.
        self._work: dict[str, AssignedWork] = {}
        # The highest epoch seen for each recent attempt; infinite once it has ended.
        self._epochs: MutableMapping[str, float] = LRUCache(4096)
        self._is_expiry_running = False

    def reserve_memory(self, request: messages.ReserveRequest, call: DataCall) -> messages.Capacity:
        store, intent_id, refusal = self._context.store, request.fence.intent_id, None
        work = None
        with self._lock:
            self._check_fence(request.fence)
            if request.has_ended:
                self._epochs[intent_id] = math.inf
                if work := self._work.pop(intent_id, None):
                    work.stop()
            if request.frees_early_rows:
                self._free_early_rows(intent_id)
            try:
                if request.byte_count:
                    store.reserve(intent_id, request.byte_count, includes_held=True)
                else:
                    store.release_reservation(intent_id)
            except InsufficientMemoryError as error:
                refusal = str(error)
        if isinstance(work, ShuffleWork):
            work.free_staged_rows()
        if request.is_aborted:
            store.close_intent(intent_id)
            store.close_intent(request.fence.link_intent_id)
        sizes = store.get_held_bytes(intent_id), store.get_reserved_bytes(intent_id)
        return messages.Capacity(store.get_available_bytes(), store.incarnation, *sizes, refusal)

    def _free_early_rows(self, intent_id: str) -> None:
        if (work := self._work.get(intent_id)) and work.reception.assignment.is_plan_early:
            self._work.pop(intent_id).stop()
        Ledger(self._context.store, intent_id, self._context.config.node).load_entries()

    def get_capacity(self, request: Empty, call: DataCall) -> messages.Capacity:
        return messages.Capacity(self._context.store.get_available_bytes())

    def assign_stripes(self, request: Assignment, call: DataCall) -> Awaitable[PollResponse]:
        with self._lock:
            self._check_fence(request.fence)
            work = self._work.get(request.fence.intent_id)
            current = work.reception.assignment if work else request
            if request.fence == current.fence and request.sequence < current.sequence:
                raise StaleEpochError(f"assignment {request.sequence} has been replaced")
            if work is not None and request.is_plan_early != current.is_plan_early:
                work.stop()
                work = None
            if work is None:
                arguments = (self._context, self._stream_scheduler, request)
                work = (
                    ShuffleWork(*arguments, self._shuffle_pool)
                    if request.shuffle
                    else AssignedWork(*arguments)
                )
                self._work[request.fence.intent_id] = work
            work.update_jobs(request)
            if not self._is_expiry_running:
                self._is_expiry_running = True
                start_background_thread(self._expire_work, "work-expiry")
        return _wait_for_response(work, MIN_POLL_SECONDS)

    def poll_receiver(
        self, request: messages.PollRequest, call: DataCall
    ) -> Awaitable[PollResponse]:
        with self._lock:
            self._check_fence(request.fence)
            if work := self._work.get(request.fence.intent_id):
                work.update_jobs(work.reception.assignment)
        return _wait_for_response(work, min(request.wait_seconds, MAX_POLL_SECONDS))

    def list_extents(self, request: messages.ListRequest, call: DataCall) -> messages.ExtentPage:
        if (node := request.target_node) is not None:
            return fetch_extent_page(self._context, node, replace(request, target_node=None))
        ledger = self._get_ledger(request.intent_id)
        extents = [each for stripe in request.stripes for each in ledger.list_extents(*stripe)]
        stop = request.first_index + _EXTENTS_PER_PAGE
        return messages.ExtentPage(extents[request.first_index : stop], stop >= len(extents))

    def discard_links(self, request: messages.DiscardLinksRequest, call: DataCall) -> Empty:
        self._get_ledger(request.intent_id).discard_links(request.extent_ids)
        return Empty()

    def assemble_shard(self, request: messages.AssembleRequest, lease: Lease) -> Shard:
        return assemble_shard(self._context, self._get_ledger(request.intent_id), request, lease)

    def get_shuffle_work(self, intent_id: str) -> ShuffleWork:
        if not isinstance(work := self._work.get(intent_id), ShuffleWork):
            raise DataUnavailableError(f"node {self._context.config.node} has no staged stripes")
        return work

    def _get_ledger(self, intent_id: str) -> Ledger:
        if (work := self._work.get(intent_id)) is None:
            raise DataUnavailableError(f"node {self._context.config.node} has no assigned stripes")
        return work.ledger

    def _check_fence(self, fence: Fence) -> None:
        highest_epoch = self._epochs.get(fence.intent_id, 0)
        if fence.epoch < highest_epoch:
            raise StaleEpochError(f"epoch {fence.epoch} is older than epoch {highest_epoch}")
        self._epochs[fence.intent_id] = fence.epoch

    def _expire_work(self) -> None:
        while True:
            time.sleep(1)
            with self._lock:
                for intent_id, work in list(self._work.items()):
                    if time.monotonic() - work.poll_time > _MAX_POLL_GAP_SECONDS:
                        self._work.pop(intent_id).stop()
                if not self._work:
                    self._is_expiry_running = False
                    return


async def _wait_for_response(work: AssignedWork | None, timeout: float) -> PollResponse:
    return PollResponse(await work.wait_for_status(timeout) if work else None)


def register_worker(context: WorkerContext) -> None:
    receiver = Receiver(context)
    register_reuse(context)
    register_key_resending(context)
    register_shuffle(context, receiver.get_shuffle_work)
    context.server.register(messages.RESERVE, receiver.reserve_memory)
    context.server.register(messages.GET_CAPACITY, receiver.get_capacity)
    context.server.register(messages.LIST_EXTENTS, receiver.list_extents)
    context.server.register(messages.DISCARD_LINKS, receiver.discard_links)
    context.server.register_async(messages.ASSIGN_STRIPES, receiver.assign_stripes)
    context.server.register_async(messages.POLL_RECEIVER, receiver.poll_receiver)
    register_job(context, messages.ASSEMBLE_SHARD, receiver.assemble_shard, _get_replicas)


def _get_replicas(request: messages.AssembleRequest) -> int:
    """A commit's assembly must not wait behind one that makes copies."""
    return request.replicas
