"""Calls to the cluster's workers, which may take any time while the worker answers probes."""

import asyncio
import time
from contextlib import suppress

from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.scan.failover import discard_task
from shardwire.scan.messages import PROBE_WORKER

_FIRST_PROBE_DELAY_SECONDS = 0.2
_MAX_PROBE_DELAY_SECONDS = 0.8
# The first timeout makes the node a suspect, and the last one fails its calls.
_PROBE_TIMEOUTS_SECONDS = (0.4, 2.0, 5.0)
# Concurrent calls delay each other, and a false suspicion repeats work. Above this many calls,
# probe delays and the first timeout are doubled.
_MAX_NARROW_CALL_COUNT = 16
_UNLIMITED_SECONDS = 1e6


class PeerCaller:
    """Belongs to the data server's event loop."""

    def __init__(self, context: WorkerContext) -> None:
        self._rpc = AsyncClient(context.credentials, context.rpc.suspects)
        self._directory = context.directory
        self._probes: dict[int, asyncio.Task[bool]] = {}
        self._answer_times: dict[int, float] = {}
        self._call_count = 0

    def is_suspect(self, node: int) -> bool:
        """Suspicion only changes the order in which holders are asked."""
        return not self._directory.is_responsive(node, self._rpc.suspects)

    def list_suspects(self) -> set[int]:
        return self._directory.list_unresponsive_nodes(self._rpc.suspects)

    def has_answered_probe(self, node: int, start_time: float) -> bool:
        return self._answer_times.get(node, 0.0) > start_time and not self.is_suspect(node)

    async def call_node(
        self, node: int, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        address, delay_seconds = self._directory.get_address(node), _FIRST_PROBE_DELAY_SECONDS
        call = asyncio.create_task(
            self._rpc.call_data(address, endpoint, request, timeout=_UNLIMITED_SECONDS)
        )
        self._call_count += 1
        try:
            while not (await asyncio.wait([call], timeout=self._scale_seconds(delay_seconds)))[0]:
                probe = self._probes.get(node)
                if probe is None or probe.done():
                    probe = self._probes[node] = asyncio.create_task(self._probe_node(node))
                await asyncio.wait([call, probe], return_when=asyncio.FIRST_COMPLETED)
                if not call.done() and not probe.result():
                    raise NodeUnreachableError(
                        f"node {node} answered no probe within {sum(_PROBE_TIMEOUTS_SECONDS):g} s"
                    )
                delay_seconds = min(2 * delay_seconds, _MAX_PROBE_DELAY_SECONDS)
            return call.result()
        finally:
            self._call_count -= 1
            discard_task(call)

    def _scale_seconds(self, seconds: float) -> float:
        return 2 * seconds if self._call_count > _MAX_NARROW_CALL_COUNT else seconds

    async def _probe_node(self, node: int) -> bool:
        first_timeout, *later_timeouts = _PROBE_TIMEOUTS_SECONDS
        for timeout in (self._scale_seconds(first_timeout), *later_timeouts):
            with suppress(DataUnavailableError):
                address = self._directory.get_address(node)
                await self._rpc.call_data(address, PROBE_WORKER, Empty(), timeout=timeout)
                self._answer_times[node] = time.monotonic()
                return True
        return False
