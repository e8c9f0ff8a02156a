"""Has every extent of a version scanned exactly once, by any holder that answers.

A shard goes to one node, which scans the extents that it holds and lists the others. Those are
then sent to their holders. A call that fails contributes nothing, and its spans are sent again.
"""

import asyncio
import contextlib
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from itertools import accumulate

import uvloop
from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.errors import (
    DataUnavailableError,
    NodeUnreachableError,
    OverloadedError,
    ShardwireError,
)
from shardwire.expressions import Filter
from shardwire.manifest.pruning import list_excluded_shards
from shardwire.model import NodeAddress, Version, generate_id
from shardwire.query.messages import (
    CANCEL_SCAN,
    MAX_TIMEOUT_SECONDS,
    PROBE_WORKER,
    CancelScanRequest,
    RowSpan,
    Task,
    TaskReport,
)
from shardwire.query.statistics import ShardStatistics
from shardwire.query.tasks import build_timeout_error
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.rpc.node_credentials import NodeCredentials

_FIRST_PROBE_DELAY = 0.1
_MAX_PROBE_DELAY = 0.8
_FIRST_PROBE_TIMEOUT = 0.25
_MAX_PROBE_TIMEOUT = 4.0
_CANCEL_TIMEOUT = 2.0
# The calls of a wide scan delay each other, and each probe can add a TLS handshake.
_NARROW_SCAN_NODE_COUNT = 16
_MAX_PROBE_SCALE = 3


@dataclass(frozen=True)
class TaskResult:
    report: TaskReport
    # Takes the result into the caller's total. If it raises, it must have had no effect.
    accept: Callable[[], Awaitable[None]]


@dataclass(frozen=True)
class Scan:
    version: Version
    filter: Filter | None
    timeout: float
    # Sends a task to a node. It can be cancelled, and must have no effect on the caller's total.
    send_task: Callable[[NodeAddress, Task], Awaitable[TaskResult]]
    # Shards that begin at or after this row are not needed.
    stop_row: int | None = None
    id: str = field(default_factory=generate_id)
    called_nodes: set[int] = field(default_factory=set)
    abandoned_nodes: set[int] = field(default_factory=set)


class Scatter:
    """Runs the calls of all scans on one event loop, so a scan needs no thread per shard."""

    def __init__(self, context: WorkerContext) -> None:
        self._rpc = AsyncClient(NodeCredentials(context.config), context.rpc.suspects)
        self._probes: dict[tuple[int, float], asyncio.Task[bool]] = {}
        self._directory = context.directory
        self._statistics = ShardStatistics()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._loop_lock = threading.Lock()

    def run_scan(self, scan: Scan) -> None:
        """Block until a result has been accepted for every extent that may match the filter."""
        loop = self._start_loop()
        try:
            asyncio.run_coroutine_threadsafe(self._scan_version(scan), loop).result()
        except ShardwireError:
            scan.abandoned_nodes.update(scan.called_nodes)
            raise
        finally:
            for node in scan.abandoned_nodes:
                asyncio.run_coroutine_threadsafe(self._cancel_scan(scan.id, node), loop)

    async def call_worker(
        self, address: NodeAddress, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        """Make a call from `Scan.send_task`. Probes and the scan's timeout bound its duration."""
        return await self._rpc.call_data(address, endpoint, request, timeout=MAX_TIMEOUT_SECONDS)

    def _start_loop(self) -> asyncio.AbstractEventLoop:
        # Most nodes never coordinate a scan.
        with self._loop_lock:
            if self._loop is None:
                self._loop = uvloop.new_event_loop()
                threading.Thread(target=self._loop.run_forever, name="scatter", daemon=True).start()
            return self._loop

    async def _scan_version(self, scan: Scan) -> None:
        shards = scan.version.shards
        start_rows = accumulate((shard.row_count for shard in shards), initial=0)
        suspects = self._list_suspects()
        excluded_indices = list_excluded_shards(shards, scan.filter)
        try:
            async with asyncio.timeout(scan.timeout), asyncio.TaskGroup() as group:
                for index, (shard, start_row) in enumerate(zip(shards, start_rows, strict=False)):
                    if scan.stop_row is not None and start_row >= scan.stop_row:
                        break
                    if index in excluded_indices:
                        continue
                    if shard.row_count and self._statistics.may_match(shard, scan.filter):
                        columns = self._statistics.list_unknown_columns(shard, scan.filter)
                        task = Task(scan.id, scan.timeout, shard, start_row, None, columns)
                        group.create_task(self._scan_shard(scan, task, suspects))
        except TimeoutError:
            raise build_timeout_error(scan.timeout) from None
        except ExceptionGroup as errors:
            error: Exception = errors
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None

    async def _scan_shard(self, scan: Scan, task: Task, suspects: set[int]) -> None:
        shard = task.shard
        owners = [shard.node] if shard.node in shard.extent_holders else []
        holders = tuple(dict.fromkeys([*owners, *shard.manifest_holders]))
        span = RowSpan(None, task.start_row, shard.row_count, holders)
        reports = await self._scan_spans(scan, task, [span], suspects)
        self._statistics.record_reports(shard, reports)

    async def _scan_spans(
        self, scan: Scan, task: Task, spans: Sequence[RowSpan], suspects: set[int]
    ) -> list[TaskReport]:
        assignments = defaultdict(list)
        for span in spans:
            assignments[min(span.holders, key=suspects.__contains__)].append(span)
        if len(assignments) == 1:
            return await self._scan_on_node(scan, task, *assignments.popitem())
        async with asyncio.TaskGroup() as group:
            calls = [
                group.create_task(self._scan_on_node(scan, task, node, assigned))
                for node, assigned in assignments.items()
            ]
        return [report for call in calls for report in call.result()]

    async def _scan_on_node(
        self, scan: Scan, task: Task, node: int, spans: Sequence[RowSpan]
    ) -> list[TaskReport]:
        indices = tuple(span.extent_index for span in spans if span.extent_index is not None)
        reports = []
        try:
            result = await self._call_node(
                scan, replace(task, extent_indices=indices or None), node, spans
            )
            if result is not None:
                await result.accept()
        except OverloadedError:
            raise
        except DataUnavailableError as error:
            spans = _exclude_holder(scan, spans, node, str(error))
        else:
            if result is not None:
                reports.append(result.report)
                spans = _exclude_holder(scan, result.report.missing, node, "it has no intact copy")
        if spans:
            reports += await self._scan_spans(scan, task, spans, self._list_suspects())
        return reports

    async def _call_node(
        self, scan: Scan, task: Task, node: int, spans: Sequence[RowSpan]
    ) -> TaskResult | None:
        """Wait for as long as the node answers probes. None means that others should be asked."""
        scan.called_nodes.add(node)
        # The scan's other calls are counted meanwhile.
        await asyncio.sleep(0)
        scale = min(max(1, len(scan.called_nodes) / _NARROW_SCAN_NODE_COUNT), _MAX_PROBE_SCALE)
        delay, probe_timeout = scale * _FIRST_PROBE_DELAY, scale * _FIRST_PROBE_TIMEOUT
        # In an overloaded cluster every holder looks silent, and work must not move back and forth.
        if node in scan.abandoned_nodes:
            probe_timeout = _MAX_PROBE_TIMEOUT
        call = asyncio.ensure_future(scan.send_task(self._directory.get_address(node), task))
        try:
            while True:
                await asyncio.wait([call], timeout=delay)
                if call.done():
                    return call.result()
                probe = asyncio.ensure_future(self._probe_node(node, probe_timeout))
                await asyncio.wait([call, probe], return_when=asyncio.FIRST_COMPLETED)
                if call.done():
                    return call.result()
                if probe.result():
                    delay = min(2 * delay, _MAX_PROBE_DELAY)
                    continue
                suspects = self._list_suspects() | {node}
                if not any(suspects.issuperset(span.holders) for span in spans):
                    return None
                if probe_timeout >= _MAX_PROBE_TIMEOUT:
                    raise NodeUnreachableError(f"it answered no probe within {probe_timeout} s")
                probe_timeout = min(2 * probe_timeout, _MAX_PROBE_TIMEOUT)
        finally:
            if call.cancel():
                scan.abandoned_nodes.add(node)
            elif not call.cancelled():
                # If this task was cancelled, nothing else retrieves the call's exception.
                call.exception()

    def _list_suspects(self) -> set[int]:
        """Suspicion only changes the order in which holders are asked."""
        return self._directory.list_unresponsive_nodes(self._rpc.suspects)

    async def _probe_node(self, node: int, timeout: float) -> bool:
        """Return whether the node's worker answers. Concurrent callers share one probe."""
        key = (node, timeout)
        if key not in self._probes:
            self._probes[key] = asyncio.create_task(self._send_probe(node, timeout))
            self._probes[key].add_done_callback(lambda _: self._probes.pop(key))
        return await asyncio.shield(self._probes[key])

    async def _send_probe(self, node: int, timeout: float) -> bool:
        with contextlib.suppress(DataUnavailableError):
            address = self._directory.get_address(node)
            await self._rpc.call_data(address, PROBE_WORKER, Empty(), timeout=timeout)
            return True
        return False

    async def _cancel_scan(self, scan_id: str, node: int) -> None:
        # Best effort: the node's tasks and results also end at the scan's timeout.
        with contextlib.suppress(ShardwireError):
            address = self._directory.get_address(node)
            request = CancelScanRequest(scan_id)
            await self._rpc.call_data(address, CANCEL_SCAN, request, timeout=_CANCEL_TIMEOUT)


def _exclude_holder(scan: Scan, spans: Sequence[RowSpan], node: int, cause: str) -> list[RowSpan]:
    remaining = []
    for span in spans:
        holders = tuple(holder for holder in span.holders if holder != node)
        if not holders:
            raise DataUnavailableError(
                f"rows [{span.start_row}, {span.start_row + span.row_count}) of array "
                f"{scan.version.array!r} are unreachable or lost on all their holders; "
                f"the last was node {node}: {cause}"
            )
        remaining.append(replace(span, holders=holders))
    return remaining
