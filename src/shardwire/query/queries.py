"""A worker's roles in a query: coordinator, leader of a shard and holder of extents.

Each role merges the states that it receives. Handlers compile on the connection's thread, and
return a coroutine for the data server's event loop.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import compress
from typing import TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays.layout import MAX_SHARDS_PER_NODE
from shardwire.cluster.tasks import discard_task, run_all
from shardwire.concurrency.working_memory import release_free_memory, reserve_working_memory
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, OverloadedError
from shardwire.expressions.expression import limit_value_bytes, report_evaluation_errors
from shardwire.manifest.pruning import select_extents
from shardwire.manifest.storage import load_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.schema import deserialize_schema, serialize_schema
from shardwire.query import messages
from shardwire.query.fetch import fetch_table
from shardwire.query.messages import QueryJob, ResultReference, ShardAssignment
from shardwire.query.node_scatter import NodeScatter, has_few_owners, load_share
from shardwire.query.plan import compile_query
from shardwire.query.results import QueryMemory, ResultStore, StateAccumulator
from shardwire.query.scatter import Scatter
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.scan.dispatcher import BatchResult, Indices
from shardwire.scan.engine import Scan, ShardScan, get_engine
from shardwire.scan.leases import LeasedBlocks, lease_blocks
from shardwire.scan.messages import BatchReport, ExtentBatch
from shardwire.scan.scheduler import LOCAL_TENANT
from shardwire.scan.steps import Steps

Result = TypeVar("Result")
_AcceptResponse = Callable[[messages.QueryShardResponse], Awaitable[None]]

_RESULT_TTL_SECONDS = 15.0
# Nobody fetches or cancels the state of a batch that another holder finished first.
_BATCH_TTL_SECONDS = 30.0
# The event loop merges and serializes states up to this size itself.
_MAX_LOOP_BYTES = 32 << 10
_MAX_UNTRIMMED_BYTES = 32 << 20
# A task returns a larger state at once, so that the query's limit on the node applies to it.
_MAX_TASK_STATE_BYTES = 4 << 20
# A LIMIT without ORDER BY scans one extent, and then this many times more in each round.
_LIMIT_GROWTH = 8
# A share has no idle holders to leave batches for, so its first tasks have their full length.
_SHARE_SECONDS_PER_ROW = 8e-9


class _ShareUnavailableError(Exception):
    """Leaders then try every holder of each extent, and name the missing rows."""


class QueryService:
    def __init__(self, context: WorkerContext) -> None:
        self.context = context
        self.engine = get_engine(context)
        self.memory = QueryMemory(context.config.memory_bytes)
        self.results = ResultStore(context.config, self.memory)

    def run_query(
        self, request: messages.RunQueryRequest, call: DataCall
    ) -> Awaitable[ResultReference]:
        sql, version = request.query.sql, request.version
        scatter = Scatter(self.engine.peers, version, compile_query(sql, version.schema).filter)
        query = _Query(
            self,
            QueryJob(scatter.scan_id, version.array, sql, version.schema, request.query.timeout),
            request.query.holds_result,
        )
        return query.coordinate_shards(scatter, Caller(Access.USER, request.user, request.user_id))

    def query_shard(
        self, request: messages.QueryShardRequest, call: DataCall
    ) -> Awaitable[messages.QueryShardResponse]:
        query = _Query(self, request.job)
        manifest = load_manifest(self.context, request.assignment.shard)
        indices = select_extents(manifest, query.plan.filter)
        return query.lead_shard(manifest, indices, request, call.caller)

    def query_share(
        self, request: messages.QueryShareRequest, call: DataCall
    ) -> Awaitable[messages.QueryShardResponse]:
        query = _Query(self, request.job)
        manifest, row_shifts, indices = load_share(self.context, request.share)
        row_count = int(manifest.row_counts[indices].sum())
        indices = np.intersect1d(indices, select_extents(manifest, query.plan.filter), True)
        return query.lead_scan(manifest, indices, row_shifts, call.caller, row_count)

    def query_extents(
        self, request: messages.QueryExtentsRequest, call: DataCall
    ) -> Awaitable[messages.QueryExtentsResponse]:
        return _Query(self, request.job).serve_batch(request.batch, call.caller)

    def fetch_result(self, request: messages.FetchResultRequest, call: DataCall) -> Empty:
        array, data = self.results.get_result(request.result_id, call.caller)
        self.context.authorizer.recheck_read_grant(call.caller, array)
        call.reply_payload = [data]
        call.resources.callback(self.results.discard_result, request.result_id)
        return Empty()

    def cancel_scan(self, request: messages.CancelScanRequest, call: DataCall) -> Empty:
        self.context.scheduler.cancel_job(request.scan_id)
        self.results.discard_scan(request.scan_id)
        return Empty()


class _Query:
    def __init__(self, service: QueryService, job: QueryJob, holds_result: bool = False) -> None:
        self._holds_result = holds_result
        self.plan = compile_query(job.sql, job.schema)
        self._service = service
        self._context = service.context
        self._job = job

    async def coordinate_shards(self, scatter: Scatter, reader: Caller) -> ResultReference:
        async with scatter.limit_time(self._job.timeout):
            if self.plan.prefix_row_count is None:
                with suppress(_ShareUnavailableError):
                    return await self._compute_result(self._call_holders, scatter, reader)
            return await self._compute_result(self._call_leaders, scatter, reader)

    async def _compute_result(
        self,
        collect_states: Callable[[Scatter, _AcceptResponse], Awaitable[None]],
        scatter: Scatter,
        reader: Caller,
    ) -> ResultReference:
        # Large states are fetched one at a time, which bounds this node's memory.
        merge_lock, core_seconds = asyncio.Lock(), list[float]()

        async def accept_response(response: messages.QueryShardResponse) -> None:
            core_seconds.append(response.core_seconds)
            async with merge_lock:
                await self._add_reference(states, response.state)

        with self._open_states() as states:
            await collect_states(scatter, accept_response)
            result = await self._publish_table(
                states, states.compute_result, reader, _RESULT_TTL_SECONDS, None
            )
        return replace(result, core_seconds=max([self._get_scan().core_seconds, *core_seconds]))

    async def _call_holders(self, scatter: Scatter, accept_response: _AcceptResponse) -> None:
        """A leader prunes its shard, so a short scan of few shards needs few calls.

        It declines a long one, because one event loop would merge the states of every caller.
        """

        async def is_declined(assignment: ShardAssignment) -> bool:
            may_decline = has_few_owners([assignment.shard])
            request = messages.QueryShardRequest(self._job, assignment, may_decline)
            call = scatter.call_leader(assignment, messages.QUERY_SHARD, request, accept_response)
            return (await call).is_declined

        assignments = list(scatter.assignments.values())
        if len(assignments) <= MAX_SHARDS_PER_NODE:
            assignments = list(compress(assignments, await run_all(map(is_declined, assignments))))
        if assignments:
            await self._call_nodes(scatter, assignments, accept_response)

    async def _call_nodes(
        self, scatter: Scatter, assignments: list[ShardAssignment], accept_response: _AcceptResponse
    ) -> None:
        def call_node(
            node: int, share: messages.NodeShare
        ) -> Awaitable[messages.QueryShardResponse]:
            request = messages.QueryShareRequest(self._job, share)
            return scatter.call_node(node, messages.QUERY_SHARE, request)

        async def accept_share(node: int, response: messages.QueryShardResponse) -> None:
            await accept_response(response)
            scatter.finish_call(node)

        try:
            await NodeScatter(scatter, assignments, call_node, accept_share).run()
        except OverloadedError:
            raise
        except DataUnavailableError as error:
            raise _ShareUnavailableError from error

    async def _call_leaders(self, scatter: Scatter, accept_response: _AcceptResponse) -> None:
        async def scan_shard(assignment: ShardAssignment) -> int:
            request = messages.QueryShardRequest(self._job, assignment)
            call = scatter.call_leader(assignment, messages.QUERY_SHARD, request, accept_response)
            return (await call).row_count

        assignments, row_count = list(scatter.assignments.values()), self.plan.prefix_row_count
        if row_count is not None and self.plan.filter is None:
            assignments = [each for each in assignments if each.start_row < row_count]
        if row_count is None:
            await run_all(map(scan_shard, assignments))
        elif assignments:
            await _scan_prefix(scan_shard, assignments, row_count)

    async def lead_shard(
        self,
        manifest: Manifest,
        indices: Indices,
        request: messages.QueryShardRequest,
        reader: Caller,
    ) -> messages.QueryShardResponse:
        if (
            request.may_decline
            and len(indices) >= len(request.assignment.shard.extent_holders)
            and self._get_scan().needs_other_holders(manifest, indices)
        ):
            return messages.QueryShardResponse(0, None, is_declined=True)
        return await self.lead_scan(manifest, indices, request.assignment.start_row, reader)

    async def lead_scan(
        self,
        manifest: Manifest,
        indices: Indices,
        row_shifts: int | Indices,
        reader: Caller,
        share_row_count: int = 0,
    ) -> messages.QueryShardResponse:
        row_count, scan = self.plan.prefix_row_count, self._get_scan()
        size = len(indices) if row_count is None else 1
        if share_row_count and not self.plan.uses_arrow:
            scan.record_sample(_SHARE_SECONDS_PER_ROW)
        # In a scan by shares, and in a LIMIT's later shards, the other holders have their own work.
        has_idle_holders = not share_row_count and row_count is None
        with self._open_states() as states:
            run_batch = partial(self._run_batch, states)
            while len(indices) and (row_count is None or states.row_count < row_count):
                shard = ShardScan(scan, manifest, indices[:size], row_shifts, run_batch)
                await shard.run(self._job.array, has_idle_holders)
                indices, size = indices[size:], size * _LIMIT_GROWTH
            state = await self._publish_state(states, reader, self._job.timeout)
            return messages.QueryShardResponse(
                states.row_count, state, share_row_count, core_seconds=scan.core_seconds
            )

    async def serve_batch(
        self, batch: ExtentBatch, reader: Caller
    ) -> messages.QueryExtentsResponse:
        with self._open_states() as states:
            report = await self._scan_batch(batch, states)
            return messages.QueryExtentsResponse(
                report, await self._publish_state(states, reader, _BATCH_TTL_SECONDS)
            )

    async def _run_batch(
        self, states: StateAccumulator, node: int, batch: ExtentBatch, indices: Indices
    ) -> BatchResult:
        if node != self._context.config.node:
            request, peers = (
                messages.QueryExtentsRequest(self._job, batch),
                self._service.engine.peers,
            )
            response = await peers.call_node(node, messages.QUERY_EXTENTS, request)
            return BatchResult(
                response.report, partial(self._add_reference, states, response.state)
            )
        with self._open_states() as batch_states:
            report = await self._scan_batch(batch, batch_states)
            return BatchResult(report, partial(self._add_states, states, batch_states.states))

    async def _scan_batch(self, batch: ExtentBatch, states: StateAccumulator) -> BatchReport:
        plan, context, scan = self.plan, self._context, self._get_scan()

        def add_extents(extents: ExtentBatch, steps: Steps) -> int:
            columns = len(plan.schema), plan.filter, plan.column_indices
            with lease_blocks(context.store, extents, *columns) as blocks:
                arguments = self._job, blocks, steps, context.config.memory_bytes
                tables, extent_count = scan.select_runner(extents)(_compute_states, *arguments)
                states.add_states(tables)
            return extent_count

        return await scan.run_batch_in_steps(batch, add_extents)

    def _get_scan(self) -> Scan:
        job = self._context.scheduler.get_job(LOCAL_TENANT, self._job.scan_id)
        return self._service.engine.get_scan(job, self.plan.uses_arrow)

    @contextmanager
    def _open_states(self) -> Iterator[StateAccumulator]:
        states = StateAccumulator(self.plan, self._service.memory, self._job.scan_id)
        loop = asyncio.get_running_loop()
        try:
            with report_evaluation_errors("the query"), closing(states):
                yield states
        finally:
            # The allocator would keep the freed states until the worker is idle.
            if states.byte_count > _MAX_UNTRIMMED_BYTES:
                loop.run_in_executor(None, release_free_memory)

    async def _add_states(self, states: StateAccumulator, tables: Sequence[pa.Table]) -> None:
        if states.needs_merge(tables):
            job = self._get_scan().job
            await asyncio.wrap_future(job.submit_task(partial(states.add_states, tables)))
        else:
            states.add_states(tables)

    async def _add_reference(self, states: StateAccumulator, state: ResultReference | None) -> None:
        if state is not None:
            fetch_state = partial(fetch_table, self._context.rpc, state)
            table = await asyncio.to_thread(fetch_state) if state.holder else fetch_state()
            await self._add_states(states, [table])

    async def _publish_state(
        self, states: StateAccumulator, reader: Caller, ttl_seconds: float
    ) -> ResultReference | None:
        if not states.row_count:
            return None
        return await self._publish_table(
            states, states.merge_states, reader, ttl_seconds, self._job.scan_id
        )

    async def _publish_table(
        self,
        states: StateAccumulator,
        build_table: Callable[[], pa.Table],
        reader: Caller,
        ttl_seconds: float,
        scan_id: str | None,
    ) -> ResultReference:
        results, loop = self._service.results, asyncio.get_running_loop()
        scan = self._get_scan()

        def publish_table() -> ResultReference:
            is_large, table = states.byte_count > _MAX_UNTRIMMED_BYTES, build_table()
            # Only this thread can return what Arrow has allocated for it.
            if is_large:
                release_free_memory()
            arguments = self._job.array, reader, scan_id, self._holds_result
            reference = results.publish_table(table, *arguments)
            if is_large:
                del table
                states.close()
                release_free_memory()
            if reference.holder is not None:
                # A cancellation during build_table did not find this result.
                if scan_id is not None and scan.job.is_cancelled:
                    results.discard_result(reference.result_id)
                    scan.job.require_active()
                discard_result = partial(results.discard_result, reference.result_id)
                loop.call_soon_threadsafe(loop.call_later, ttl_seconds, discard_result)
            if not self._holds_result:
                return reference
            schema = self.plan.build_stored_schema(deserialize_schema(reference.data))
            return replace(reference, data=serialize_schema(schema))

        # The expressions of a final result can be costly whatever the size of the state.
        if scan_id is not None and states.byte_count <= _MAX_LOOP_BYTES:
            return publish_table()
        return await scan.run_task(publish_table)


def _compute_states(
    job: QueryJob, blocks: LeasedBlocks, steps: Steps, memory_bytes: int
) -> tuple[list[pa.Table], int]:
    """Return the states of the first extents, and the number of those extents.

    Any process can run this. The states count as working memory until the worker has them.
    """
    plan, memory = compile_query(job.sql, job.schema), QueryMemory(memory_bytes)
    states, extent_count = StateAccumulator(plan, memory, job.scan_id), len(blocks.extents.ids)
    for positions in steps.iterate_positions(blocks.extents.row_counts):
        step = blocks.take_extents(positions)
        selections = step.apply_filter(plan.filter)
        with report_evaluation_errors("the query"), limit_value_bytes(memory.query_limit):
            for state in plan.compute_states(step.table, selections, step.extents.first_rows):
                states.add_states([state])
                reserve_working_memory(states.byte_count)
        if plan.prefix_row_count is not None and states.row_count >= plan.prefix_row_count:
            # No row of a later extent is in the result.
            positions = slice(extent_count)
            break
        if states.byte_count > _MAX_TASK_STATE_BYTES:
            break
    with report_evaluation_errors("the query"), limit_value_bytes(memory.query_limit):
        return [states.merge_states()] if states.states else [], positions.stop


async def _scan_prefix(
    scan_shard: Callable[[ShardAssignment], Awaitable[int]],
    assignments: Sequence[ShardAssignment],
    row_count: int,
) -> None:
    """Scan until the first shards have `row_count` rows. Often the first one is enough."""
    tasks = [asyncio.ensure_future(scan_shard(assignments[0]))]
    try:
        # A timeout here would multiply the calls by the shard count when the cluster is slow.
        if await tasks[0] < row_count:
            tasks += map(asyncio.ensure_future, map(scan_shard, assignments[1:]))
        for task in tasks:
            if (row_count := row_count - await task) <= 0:
                break
    finally:
        for task in tasks:
            discard_task(task)
