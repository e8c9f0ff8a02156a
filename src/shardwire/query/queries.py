"""A worker's two roles in a query: scanning its own extents, and merging all nodes' states."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from shardwire.context import WorkerContext
from shardwire.expressions.expression import report_evaluation_errors
from shardwire.model import NodeAddress
from shardwire.query import messages
from shardwire.query.fetch import fetch_table
from shardwire.query.messages import ResultReference, Task
from shardwire.query.plan import QueryPlan, compile_query
from shardwire.query.results import QueryMemory, ResultStore, StateAccumulator, open_accumulator
from shardwire.query.scatter import Scan, Scatter, TaskResult
from shardwire.query.tasks import Match, TaskRunner
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.threads import lower_thread_priority

_RESULT_TTL_SECONDS = 15.0
_MAX_BATCH_BYTES = 64 << 20


class QueryService:
    def __init__(self, context: WorkerContext, scatter: Scatter, runner: TaskRunner) -> None:
        self._context = context
        self._scatter = scatter
        self._runner = runner
        self._memory = QueryMemory(context.config.memory_bytes)
        self._results = ResultStore(context.config, self._memory)

    def run_query(self, request: messages.RunQueryRequest, call: DataCall) -> ResultReference:
        plan = compile_query(request.query.sql, request.version.schema)
        with report_evaluation_errors("the query"), open_accumulator(plan, self._memory) as states:
            self._collect_states(request, plan, states)
            result = plan.compute_result(states.concatenate_states())
        reader = Caller(Access.USER, request.user)
        return self._results.publish_table(result, reader, _RESULT_TTL_SECONDS)

    def query_shard(
        self, request: messages.QueryTaskRequest, call: DataCall
    ) -> messages.QueryTaskResponse:
        task, plan = request.task, compile_query(request.sql, request.schema)
        # A row's intermediate values grow with the statement's constants and expressions.
        batch_row_count = (
            sys.maxsize if plan.reduces_blocks else _MAX_BATCH_BYTES // len(request.sql)
        )

        def add_match(match: Match) -> bool:
            for indices in match.split_indices(batch_row_count):
                states.add_state(
                    plan.compute_state(
                        match.get_block, match.extent.row_count, indices, match.start_row
                    )
                )
            return plan.prefix_row_count is None or states.row_count < plan.prefix_row_count

        with report_evaluation_errors("the query"), open_accumulator(plan, self._memory) as states:
            report = self._runner.run_task(task, plan.filter, add_match)
            if not states.row_count:
                return messages.QueryTaskResponse(report, None)
            state = states.merge_states()
        reference = self._results.publish_table(state, call.caller, task.timeout, task.scan_id)
        return messages.QueryTaskResponse(report, reference)

    def fetch_result(self, request: messages.FetchResultRequest, call: DataCall) -> Empty:
        call.reply_payload = [self._results.get_result(request.result_id, call.caller)]
        call.resources.callback(self._results.discard_result, request.result_id)
        return Empty()

    def cancel_scan(self, request: messages.CancelScanRequest, call: DataCall) -> Empty:
        self._runner.cancel_scan(request.scan_id)
        self._results.discard_scan(request.scan_id)
        return Empty()

    def _collect_states(
        self, request: messages.RunQueryRequest, plan: QueryPlan, states: StateAccumulator
    ) -> None:
        merge_lock = asyncio.Lock()

        def add_reference(reference: ResultReference) -> None:
            states.add_state(fetch_table(self._context.rpc, reference))

        async def accept_state(reference: ResultReference | None) -> None:
            if reference is None:
                return
            async with merge_lock:
                if reference.holder is None and not states.needs_merge(len(reference.data)):
                    add_reference(reference)
                else:
                    await asyncio.wrap_future(merge_thread.submit(add_reference, reference))

        async def send_task(address: NodeAddress, task: Task) -> TaskResult:
            message = messages.QueryTaskRequest(task, request.version.schema, request.query.sql)
            response = await self._scatter.call_worker(address, messages.QUERY_SHARD, message)
            return TaskResult(response.report, partial(accept_state, response.state))

        stop_row = plan.prefix_row_count if plan.filter is None else None
        # The thread starts only if the states are large enough to stall the shared event loop.
        with ThreadPoolExecutor(1, "merge", lower_thread_priority) as merge_thread:
            self._scatter.run_scan(
                Scan(request.version, plan.filter, request.query.timeout, send_task, stop_row)
            )
