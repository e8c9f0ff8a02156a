"""A receiver's work for a pull that partitions or sorts: it also splits stripes and sorts buckets.

Each poll lists the tasks again, from the assignment and what is stored. So a failed task, a new
assignment and a restart need no code of their own. The ledger's lock guards all mutable state.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from shardwire.bulk.channel import Callback
from shardwire.context import WorkerContext
from shardwire.encoding import CHECKSUM, list_blocks
from shardwire.errors import CorruptDataError, DataUnavailableError, ShardwireError
from shardwire.maintenance.jobs import register_job
from shardwire.model.metadata import Extent
from shardwire.rpc.data_server import DataCall
from shardwire.scan.stream_scheduler import StreamScheduler
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.objects import Allocation
from shardwire.store.ranges import RangeSet
from shardwire.transfer.receiver.assigned_work import AssignedWork
from shardwire.transfer.receiver.ledger import LedgerEntry
from shardwire.transfer.receiver.messages import Assignment, ReceiverStatus, ShuffleTasks, Stripe
from shardwire.transfer.shuffle.colocation import locate_partitions
from shardwire.transfer.shuffle.exchange import (
    Exchange,
    FragmentFetch,
    call_when_done,
    prepare_fragments,
)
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
from shardwire.transfer.shuffle.sorting import sort_bucket
from shardwire.transfer.shuffle.staging import (
    group_extents,
    is_split,
    measure_buckets,
    split_extents,
)


class _Task(NamedTuple):
    # The first row identifies it.
    start: int
    stop: int
    run: Callable[[FragmentFetch], None]
    # None for a split.
    bucket: int | None = None


class ShuffleWork(AssignedWork):
    def __init__(
        self,
        context: WorkerContext,
        stream_scheduler: StreamScheduler,
        assignment: Assignment,
        executor: Executor,
    ) -> None:
        super().__init__(context, stream_scheduler, assignment)
        self.ledger.report_seal = self._handle_seal
        self._context = context
        self._executor = executor
        self._exchange = Exchange(self.reception)
        self._queue = deque[_Task]()
        self._running: dict[_Task, FragmentFetch] = {}
        # For the digest of a complete staged stripe, whether all its extents are split.
        self._is_split: dict[int, bool] = {}
        self._completion: Future[None] = Future()
        # Whether a task has failed since one last succeeded.
        self._has_failed = False
        # The wire bytes of the complete staged stripes that were freed. They were not resent.
        self._consumed_bytes = 0

    @property
    def _assignment(self) -> Assignment:
        return self.reception.assignment

    def update_jobs(self, assignment: Assignment) -> None:
        with self.ledger.lock:
            self._replace_assignment(assignment)
            if assignment.source is not None:
                self._exchange.source_link = self.reception.stream_scheduler.get_link(
                    assignment.source.cluster
                )
            self._completion = Future()
            super().update_jobs(assignment)
            for start in self._get_tasks().surplus_starts:
                if self.ledger.get_digest(start):
                    self._consumed_bytes += self.ledger.statuses[start].wire_bytes
                self.ledger.retain_extents(start, ())
            self._queue_tasks()

    def stop(self) -> None:
        with self.ledger.lock:
            self._replace_assignment(replace(self._assignment, pulls=frozenset()))
            super().stop()

    def free_staged_rows(self) -> None:
        for stripe in self._assignment.stripes:
            if stripe.is_staged:
                self.ledger.retain_extents(stripe.start, ())

    async def wait_for_status(self, timeout: float) -> ReceiverStatus:
        """Return once all assigned stripes are complete, or after `timeout`."""
        if self._list_missing_stripes():
            await asyncio.wait([asyncio.wrap_future(self._completion)], timeout=max(0.0, timeout))
            timeout = 0.0
        with self.ledger.lock, self.reception.stream_scheduler.lock:
            if not self._has_failed and any(each.is_done for each in self._running.values()):
                # A large sort, or a wait for the threads of other pulls, is no stall.
                self.reception.record_activity()
        status = await super().wait_for_status(timeout)
        # A staged stripe is complete only as fragments. Every holder's have the same rows.
        staged = {
            stripe.start: replace(each, digest=int(bool(each.digest) and self._is_complete(stripe)))
            for stripe in self._assignment.stripes
            if stripe.is_staged and (each := status.stripes.get(stripe.start))
        }
        return replace(status, stripes=status.stripes | staged)

    def _get_status(self) -> ReceiverStatus:
        row_counts = Counter[int]()
        with self.ledger.lock:
            stripes = {stripe.start: stripe for stripe in self._assignment.stripes}
            with self.reception.stream_scheduler.lock:
                shares = {task: fetch.get_received_share() for task, fetch in self._running.items()}
            for task, share in shares.items():
                stripe = stripes.get(self.ledger.find_stripe(task.start))
                if share and stripe and self._is_missing(stripe, task.start, task.stop):
                    row_counts[stripe.start] += int(share * (task.stop - task.start))
            status = super()._get_status()
            resent_bytes = status.resent_bytes - self._consumed_bytes
        return replace(status, resent_bytes=resent_bytes, fetched_row_counts=dict(row_counts))

    def _replace_assignment(self, assignment: Assignment) -> None:
        staged_nodes, self.reception.assignment = self._get_tasks().staged_nodes, assignment
        self._queue.clear()
        # A fetch may be waiting for a silent node, or occupy a slow link for rows that have moved.
        has_changed = staged_nodes != self._get_tasks().staged_nodes
        for task, fetch in self._running.items():
            if has_changed or self.ledger.find_stripe(task.start) not in assignment.pulls:
                self._exchange.abort_fetch(fetch)

    def _list_extents(self, stripe: Stripe) -> list[Extent]:
        with self.ledger.lock:
            while True:
                # Listing discards any corrupt extent, which changes the digest.
                with suppress(DataUnavailableError):
                    digest = self.ledger.get_digest(stripe.start)
                    return self.ledger.list_extents(stripe.start, digest)

    def _is_complete(self, stripe: Stripe) -> bool:
        if not (stripe.is_staged and (digest := self.ledger.get_digest(stripe.start))):
            return bool(self.ledger.get_digest(stripe.start))
        if digest not in self._is_split:
            self._is_split[digest] = all(map(is_split, self._list_extents(stripe)))
        return self._is_split[digest]

    def _list_missing_stripes(self) -> list[Stripe]:
        stripes, pulls = self._assignment.stripes, self._assignment.pulls
        return [each for each in stripes if each.start in pulls and not self._is_complete(each)]

    def _get_tasks(self) -> ShuffleTasks:
        return cast(ShuffleTasks, self._assignment.shuffle)

    def _list_source_starts(self) -> frozenset[int]:
        return self._assignment.pulls & {s.start for s in self._assignment.stripes if s.is_staged}

    def _handle_seal(self, start: int) -> None:
        """With tasks in the queue, this can wait until they have started."""
        if not self._queue and not self._has_failed:
            self._queue_tasks()

    def _queue_tasks(self) -> None:
        tasks, stripes = self._get_tasks(), self._list_missing_stripes()
        running_starts = {task.start for task in self._running}
        lists = [
            list((self._list_splits if stripe.is_staged else self._list_sorts)(tasks, stripe))
            for stripe in stripes
        ]
        # Small tasks go last, so that all cores finish together. Later stripes can still move.
        lists.sort(key=lambda each: min((task.start - task.stop for task in each), default=0))
        self._queue = deque(task for task in chain(*lists) if task.start not in running_starts)
        if not stripes and not self._completion.done():
            self._completion.set_result(None)
        self._start_tasks()

    def _start_tasks(self) -> None:
        """Sorts start in groups, which share a fetch. One group is fetched ahead of the cores."""
        tasks, core_count = self._get_tasks(), self._context.config.core_count
        group_size = min(max(len({*tasks.staged_nodes.values()}) - 1, 1), core_count)
        while self._queue and len(self._running) <= core_count + group_size:
            count = min(group_size, len(self._queue))
            while count and not self._has_memory(len(self._running) + count):
                count -= 1
            if not count:
                return
            group = [self._queue.popleft() for _ in range(count)]
            buckets = tuple(task.bucket for task in group if task.bucket is not None)
            fetch = self._exchange.start_fetch(tasks, buckets) if buckets else FragmentFetch()
            self._running |= dict.fromkeys(group, fetch)
            call_when_done(fetch.results, partial(self._submit_tasks, group, fetch))

    def _has_memory(self, task_count: int) -> bool:
        """The reservation covers one task. Further ones run while the node has free memory."""
        get_bytes = self._get_tasks().plan.get_budget_bytes
        extra_bytes = get_bytes(task_count) - get_bytes(1)
        return not extra_bytes or extra_bytes <= self._context.store.get_available_bytes()

    def _submit_tasks(self, group: list[_Task], fetch: FragmentFetch) -> None:
        results = [self._executor.submit(self._run_task, task, fetch) for task in group]
        call_when_done(results, fetch.resources.close)

    def _run_task(self, task: _Task, fetch: FragmentFetch) -> None:
        reception, error = self.reception, None
        try:
            if not fetch.is_aborted:
                task.run(fetch)
        except Exception as raised:
            error = raised
        with self.ledger.lock:
            del self._running[task]
            if fetch.is_aborted:
                return self._queue_tasks()
            self._has_failed = error is not None
            with reception.stream_scheduler.lock:
                if error is None:
                    reception.record_seal()
                else:
                    reception.record_fault(error)
            if self._queue or error is not None:
                self._start_tasks()
            else:
                self._queue_tasks()

    def _list_splits(self, tasks: ShuffleTasks, stripe: Stripe) -> Iterator[_Task]:
        if stripe.start not in self.ledger.statuses:
            return
        running = RangeSet(task[:2] for task in self._running)

        def is_taken(row: int) -> bool:
            return bool(running.intersect(row, row + 1))

        arguments = (self._list_extents(stripe), tasks.plan.batch_row_count, is_taken)
        for start, extents in group_extents(stripe.start, *arguments):
            stop = start + sum(extent.row_count for extent in extents)
            yield _Task(start, stop, partial(self._split_batch, tasks, stripe, start, extents))

    def _split_batch(
        self,
        tasks: ShuffleTasks,
        stripe: Stripe,
        start: int,
        extents: list[Extent],
        fetch: FragmentFetch,
    ) -> None:
        store, intent_id = self._context.store, self.reception.intent_id
        with LazyAllocation(store, intent_id) as target:
            entry = split_extents(self._context, tasks, start, extents, target)
            with self.ledger.lock:
                if stripe.start not in self._assignment.pulls:
                    return
                total_bytes = store.get_held_bytes(intent_id) + store.get_reserved_bytes(intent_id)
                ids = [extent.id for extent in extents]
                self.ledger.replace_extents(ids, target.allocation, entry)
                with suppress(ShardwireError):
                    store.reserve(intent_id, total_bytes, includes_held=True)

    def _list_sorts(self, tasks: ShuffleTasks, stripe: Stripe) -> Iterator[_Task]:
        for bucket in range(*stripe.buckets or (0, 0)):
            start, stop = tasks.plan.offsets[bucket : bucket + 2]
            if self._is_missing(stripe, start, stop):
                yield _Task(start, stop, partial(self._sort_bucket, tasks, stripe, bucket), bucket)

    def _is_missing(self, stripe: Stripe, start: int, stop: int) -> bool:
        missing_rows = self.ledger.list_missing_rows([stripe.start])
        return any(max(start, first) < min(stop, last) for first, last in missing_rows)

    def _sort_bucket(
        self, tasks: ShuffleTasks, stripe: Stripe, bucket: int, fetch: FragmentFetch
    ) -> None:
        context, rows = self._context, tasks.plan.offsets[bucket : bucket + 2]
        with LazyAllocation(context.store, self.reception.intent_id) as target:
            try:
                block_entries, entries = context.bulk.run(
                    sort_bucket,
                    *(tasks.schema, tasks.plan.order.sort_keys, rows, fetch.list_fragments(bucket)),
                    Callback(target.allocate_table),
                )
            except CorruptDataError:
                # The retry bypasses the wire codecs, so that a defect in them costs only time.
                self._exchange.is_compressed = False
                context.store.report_corruption(fetch.local_ids)
                raise
            target.allocation.table.entries[:] = block_entries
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
    def measure_stripes(request: BucketSizesRequest, call: DataCall) -> BucketSizes:
        return measure_buckets(get_work(request.intent_id).ledger, request)

    def send_fragments(request: FragmentRequest, call: DataCall) -> Callable[[], FragmentListing]:
        return prepare_fragments(context, get_work(request.intent_id).ledger, request, call)

    context.server.register(MEASURE_BUCKETS, measure_stripes)
    context.server.register_stream(FETCH_FRAGMENTS, send_fragments)
    register_job(context, LOCATE_PARTITIONS, partial(locate_partitions, context))
    register_job(
        context,
        CHOOSE_BUCKETS,
        lambda request, _: context.bulk.run_repeatable(evaluate_sample, request),
    )
