"""Sends each shard of a statement's version to a leader: the first of its holders that answers."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from itertools import accumulate

from shardwire.cluster.calls import PeerCaller, call_any_holder
from shardwire.cluster.fan_out import FanOut
from shardwire.errors import (
    ShardwireError,
    StatementTimeoutError,
)
from shardwire.expressions import Filter
from shardwire.manifest.partition_pruning import list_excluded_partitions
from shardwire.manifest.pruning import list_excluded_shards
from shardwire.model.metadata import Version, generate_id
from shardwire.query.messages import CANCEL_SCAN, CancelScanRequest, ShardAssignment
from shardwire.rpc.endpoint import Endpoint, Request, Response

# The event loop holds only weak references to tasks.
_cancellations: set[asyncio.Task[None]] = set()


class Scatter:
    """The calls of one statement."""

    def __init__(self, peers: PeerCaller, version: Version, row_filter: Filter | None) -> None:
        self.scan_id = generate_id()
        self.peers = peers
        self._fan_out = FanOut(peers)
        self._unfinished_call_counts = Counter[int]()
        shards = version.shards
        start_rows = accumulate((shard.row_count for shard in shards), initial=0)
        excluded_indices = list_excluded_shards(shards, row_filter)
        excluded_indices |= list_excluded_partitions(version, row_filter)
        # The shards that may have a matching row, by index in the version.
        self.assignments = {
            index: ShardAssignment(self.scan_id, version.array, shard, start_row)
            for index, (shard, start_row) in enumerate(zip(shards, start_rows, strict=False))
            if shard.row_count and index not in excluded_indices
        }

    @asynccontextmanager
    async def limit_time(self, timeout: float) -> AsyncIterator[None]:
        """Apply the statement's time limit, and on exit stop the leaders that are still working."""
        try:
            async with asyncio.timeout(timeout):
                yield
        except TimeoutError:
            raise StatementTimeoutError(
                f"the statement exceeded its time limit, timeout={timeout:.3g} s"
            ) from None
        finally:
            for node in +self._unfinished_call_counts:
                _cancellations.add(task := asyncio.create_task(self._cancel_scan(node)))
                task.add_done_callback(_cancellations.discard)

    async def call_node(
        self, node: int, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        """Unless `finish_call` follows, the node is told to drop its work and its results."""
        self._unfinished_call_counts[node] += 1
        return await self._fan_out.call_node(node, endpoint, request)

    def finish_call(self, node: int) -> None:
        self._unfinished_call_counts[node] -= 1

    async def call_leader(
        self,
        assignment: ShardAssignment,
        endpoint: Endpoint[Request, Response],
        request: Request,
        accept_response: Callable[[Response], Awaitable[None]] | None = None,
    ) -> Response:
        shard, start_row = assignment.shard, assignment.start_row

        async def call_holder(node: int) -> tuple[int, Response]:
            return node, await self.call_node(node, endpoint, request)

        async def accept_result(result: tuple[int, Response]) -> None:
            if accept_response is not None:
                await accept_response(result[1])
            self.finish_call(result[0])

        owners = [shard.node] if shard.node in shard.extent_holders else []
        # The shards of a lost owner have the same other holders, and must not all go to the first.
        others = sorted(shard.manifest_holders, key=lambda node: hash((node, start_row)))
        nodes = dict.fromkeys([*owners, *others])
        subject = (
            f"cannot scan the shard with rows [{start_row}, {start_row + shard.row_count}) "
            f"of array {assignment.array!r}"
        )
        is_suspect = self.peers.is_suspect
        return (await call_any_holder(nodes, call_holder, is_suspect, accept_result, subject))[1]

    async def _cancel_scan(self, node: int) -> None:
        # Best effort: the node also stops when the call's connection closes.
        with suppress(ShardwireError):
            await self._fan_out.call_node(node, CANCEL_SCAN, CancelScanRequest(self.scan_id))
