"""A receiver's work for a pull that partitions or sorts: it also splits stripes and sorts buckets.

Each poll lists the tasks again, from the assignment and what is stored. So a failed task, a new
assignment and a restart need no code of their own. The ledger's lock guards all mutable state.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Executor, Future
from contextlib import suppress
from functools import partial
from typing import cast

import numpy as np
from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.encoding import CHECKSUM, list_blocks
from shardwire.errors import DataUnavailableError, ShardwireError
from shardwire.maintenance.jobs import register_job
from shardwire.model import Extent, generate_id
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.scan.fetch_pool import FetchPool
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.objects import Allocation
from shardwire.transfer.receiver.assigned_work import AssignedWork
from shardwire.transfer.receiver.ledger import LedgerEntry
from shardwire.transfer.receiver.messages import Assignment, ReceiverStatus, ShuffleTasks, Stripe
from shardwire.transfer.shuffle.colocation import locate_partitions
from shardwire.transfer.shuffle.exchange import Exchange, serve_fragments
from shardwire.transfer.shuffle.messages import (
    CHOOSE_BUCKETS,
    FETCH_FRAGMENTS,
    LOCATE_PARTITIONS,
    MEASURE_BUCKETS,
    BucketSizes,
    BucketSizesRequest,
    FragmentListing,
    FragmentRequest,
)
from shardwire.transfer.shuffle.sampling import evaluate_sample
from shardwire.transfer.shuffle.staging import (
    Batch,
    StagedRows,
    group_extents,
    split_extents,
)

_FETCHING_TASK_COUNT = 4

# The first row of a task identifies it.
_Task = tuple[int, Callable[[CallHandle], None]]


def get_max_task_count(context: WorkerContext) -> int:
    """A task fetches from one node at a time, so the link needs several beside those that sort."""
    return context.config.core_count + _FETCHING_TASK_COUNT


class ShuffleWork(AssignedWork):
    def __init__(
        self, context: WorkerContext, pool: FetchPool, assignment: Assignment, executor: Executor
    ) -> None:
        super().__init__(context, pool, assignment)
        self.staged = StagedRows(context.store, self.reception.intent_id)
        self.ledger.report_completion = self._handle_completion
        self._context = context
        self._executor = executor
        link = pool.get_link(context.config.cluster)
        self._exchange = Exchange(context, self.staged, self.reception.intent_id, link)
        self._queue = deque[_Task]()
        self._running: dict[int, CallHandle] = {}
        self._completion: Future[None] = Future()
        # Whether a task has failed since one last succeeded.
        self._has_failed = False

    @property
    def _assignment(self) -> Assignment:
        return self.reception.assignment

    def update_jobs(self, assignment: Assignment) -> None:
        with self.ledger.lock:
            self._replace_assignment(assignment)
            if assignment.source is not None:
                self._exchange.source_link = self.reception.pool.get_link(assignment.source.cluster)
            self.staged.discard_corrupt_stripes()
            self._completion = Future()
            super().update_jobs(assignment)
            self._discard_stripes(self._get_tasks().surplus_starts)
            self._queue_tasks()

    def stop(self) -> None:
        with self.ledger.lock:
            self._replace_assignment(replace(self._assignment, pulls=frozenset()))
            super().stop()

    def free_staged_rows(self) -> None:
        with self.ledger.lock:
            self._discard_stripes([s.start for s in self._assignment.stripes if s.is_staged])

    async def wait_for_status(self, timeout: float) -> ReceiverStatus:
        """Return once all assigned stripes are complete, or after `timeout`."""
        if self._list_missing_stripes():
            await asyncio.wait([asyncio.wrap_future(self._completion)], timeout=max(0.0, timeout))
            timeout = 0.0
        if self._running and not self._has_failed:
            # A large sort, or a wait for the threads of other pulls, is no stall.
            self.reception.progress_time = time.monotonic()
        status = await super().wait_for_status(timeout)
        staged_starts = {stripe.start for stripe in self._assignment.stripes if stripe.is_staged}
        # A staged stripe is complete only as fragments.
        stripes = {
            start: replace(each, digest=0) if start in staged_starts else each
            for start, each in status.stripes.items()
        } | self.staged.get_statuses()
        wire_bytes = sum(each.wire_bytes for each in stripes.values())
        wire_bytes -= sum(each.wire_bytes for each in status.stripes.values())
        return replace(status, stripes=stripes, wire_bytes=status.wire_bytes + wire_bytes)

    def _replace_assignment(self, assignment: Assignment) -> None:
        staged_nodes, self.reception.assignment = self._get_tasks().staged_nodes, assignment
        self._queue.clear()
        if staged_nodes != self._get_tasks().staged_nodes:
            # A fetch may be waiting for a silent node.
            for handle in self._running.values():
                handle.abort()

    def _discard_stripes(self, starts: Collection[int]) -> None:
        statuses = self.staged.get_statuses() if starts else {}
        self.ledger.discarded_wire_bytes += sum(
            statuses[s].wire_bytes for s in statuses.keys() & starts
        )
        self.staged.discard_stripes(starts)
        for start in starts:
            self.ledger.retain_extents(start, ())

    def _list_missing_stripes(self) -> list[Stripe]:
        assignment, staged = self._assignment, self.staged.stripes
        return [
            stripe
            for stripe in assignment.stripes
            if stripe.start in assignment.pulls
            and not (stripe.start in staged if stripe.is_staged else self._get_digest(stripe))
        ]

    def _get_tasks(self) -> ShuffleTasks:
        return cast(ShuffleTasks, self._assignment.shuffle)

    def _get_digest(self, stripe: Stripe) -> int:
        return self.ledger.get_digest(stripe.start)

    def _list_source_starts(self) -> frozenset[int]:
        return frozenset(each.start for each in self._list_missing_stripes() if each.is_staged)

    def _handle_completion(self, start: int) -> None:
        """A staged stripe can now be split. An output stripe matters only if it is the last."""
        offsets = self._get_tasks().plan.offsets
        if not (offsets and start >= offsets[0] and self._queue):
            self._queue_tasks()

    def _queue_tasks(self) -> None:
        with self.ledger.lock:
            self._queue.clear()
            tasks, stripes = self._get_tasks(), self._list_missing_stripes()
            for stripe in stripes:
                list_tasks = self._list_splits if stripe.is_staged else self._list_sorts
                # A corrupt extent can leave a stripe incomplete. The next poll receives it again.
                with suppress(DataUnavailableError):
                    listed = list_tasks(tasks, stripe)
                    self._queue += (task for task in listed if task[0] not in self._running)
            if offsets := tasks.plan.offsets:
                # The smallest buckets go last, so that all cores finish together.
                sizes = dict(zip(offsets, np.diff(offsets).tolist(), strict=False))
                self._queue = deque(sorted(self._queue, key=lambda task: -sizes.get(task[0], 0)))
            if not stripes and not self._completion.done():
                self._completion.set_result(None)
            self._start_tasks()

    def _start_tasks(self) -> None:
        """The reservation covers one task. Further ones run while the node has free memory."""
        while self._queue and len(self._running) < get_max_task_count(self._context):
            get_bytes = self._get_tasks().plan.get_budget_bytes
            extra_bytes = get_bytes(len(self._running) + 1) - get_bytes(1)
            if extra_bytes and extra_bytes > self._context.store.get_available_bytes():
                return
            row, run = self._queue.popleft()
            self._running[row] = handle = CallHandle()
            self._executor.submit(self._run_task, row, run, handle)

    def _run_task(self, row: int, run: Callable[[CallHandle], None], handle: CallHandle) -> None:
        reception, error = self.reception, None
        try:
            if not handle.is_aborted:
                run(handle)
        except Exception as raised:
            error = raised
        with self.ledger.lock:
            del self._running[row]
            if handle.is_aborted:
                return self._queue_tasks()
            self._has_failed = error is not None
            with reception.pool.lock:
                if error is None:
                    reception.record_seal()
                else:
                    reception.record_fault(error)
            self._start_tasks()

    def _list_splits(self, tasks: ShuffleTasks, stripe: Stripe) -> Iterator[_Task]:
        if not (digest := self._get_digest(stripe)):
            return
        extents, start = self.ledger.list_extents(stripe.start, digest), stripe.start
        for group in group_extents(extents, tasks.plan.batch_row_count):
            if not self.staged.has_batch(stripe.start, digest, start):
                yield start, partial(self._split_batch, tasks, stripe, digest, start, group)
            start += sum(extent.row_count for extent in group)

    def _split_batch(
        self,
        tasks: ShuffleTasks,
        stripe: Stripe,
        digest: int,
        start: int,
        extents: list[Extent],
        handle: CallHandle,
    ) -> None:
        ledger, store, intent_id = self.ledger, self._context.store, self.reception.intent_id
        wire_bytes = ledger.statuses[stripe.start].wire_bytes
        row_count, extent_ids = sum(each.row_count for each in extents), [e.id for e in extents]
        rows = (stripe.start, stripe.stop, start, start + row_count)
        batch = Batch(generate_id(), *rows, digest, wire_bytes)
        batch = split_extents(self._context, intent_id, tasks, batch, extent_ids)
        with ledger.lock:
            if stripe.start not in self._assignment.pulls or self._get_digest(stripe) != digest:
                return store.free([batch.object_id], intent_id)
            if not self.staged.add_batch(batch):
                return
            for job in self._pull_jobs:
                job.retain_stripes(self._list_source_starts())
            total_bytes = store.get_held_bytes(intent_id) + store.get_reserved_bytes(intent_id)
            ledger.retain_extents(stripe.start, ())
            ledger.discarded_wire_bytes -= wire_bytes
            with suppress(ShardwireError):
                store.reserve(intent_id, total_bytes, includes_held=True)
            self._queue_tasks()

    def _list_sorts(self, tasks: ShuffleTasks, stripe: Stripe) -> Iterator[_Task]:
        offsets = tasks.plan.offsets
        for bucket in range(*stripe.buckets or (0, 0)):
            if self._is_missing(stripe, offsets[bucket], offsets[bucket + 1]):
                yield offsets[bucket], partial(self._sort_bucket, tasks, stripe, bucket)

    def _is_missing(self, stripe: Stripe, start: int, stop: int) -> bool:
        missing_rows = self.ledger.list_missing_rows([stripe.start])
        return any(max(start, first) < min(stop, last) for first, last in missing_rows)

    def _sort_bucket(
        self, tasks: ShuffleTasks, stripe: Stripe, bucket: int, handle: CallHandle
    ) -> None:
        with LazyAllocation(self._context.store, self.reception.intent_id) as target:
            entries = self._exchange.build_bucket(tasks, bucket, handle, target)
            with self.ledger.lock:
                if stripe.start in self._assignment.pulls:
                    self._seal_extents(stripe, target.allocation, entries)

    def _seal_extents(
        self, stripe: Stripe, allocation: Allocation, entries: list[LedgerEntry]
    ) -> None:
        """The node may have some of the bucket's extents, and those may be published."""
        indices = [i for i, e in enumerate(entries) if self._is_missing(stripe, e.start, e.stop)]
        if len(indices) == len(entries):
            return self.ledger.seal_chunks([allocation], [entries])
        for index in indices:
            table, blocks = allocation.table, list_blocks(allocation.table, index)
            with self._context.store.allocate(allocation.intent_id, [*map(len, blocks)]) as copy:
                np.concatenate(blocks, out=copy.table.memory)
                copy.table.entries[0, :, CHECKSUM] = table.entries[index, :, CHECKSUM]
                self.ledger.seal_chunks([copy], [[entries[index]]])


def register_shuffle(context: WorkerContext, get_work: Callable[[str], ShuffleWork]) -> None:
    def measure_buckets(request: BucketSizesRequest, call: DataCall) -> BucketSizes:
        staged = get_work(request.intent_id).staged
        return staged.measure_buckets(request.starts, request.bucket_count)

    def send_fragments(request: FragmentRequest, call: DataCall) -> FragmentListing:
        return serve_fragments(context, get_work(request.intent_id).staged, request, call)

    context.server.register(MEASURE_BUCKETS, measure_buckets)
    # Each node has at most one request for each of its tasks.
    context.server.register_stream(FETCH_FRAGMENTS, send_fragments)
    register_job(context, LOCATE_PARTITIONS, partial(locate_partitions, context))
    register_job(
        context,
        CHOOSE_BUCKETS,
        lambda request, _: context.bulk.run_repeatable(evaluate_sample, request),
    )
