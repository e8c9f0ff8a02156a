"""Tells a silent node from a busy one, long before the cluster's membership does."""

import asyncio
import time

from shardwire.cluster.directory import Directory
from shardwire.errors import DataUnavailableError
from shardwire.query.messages import PROBE_WORKER
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Empty

_SUSPICION_SECONDS = 5.0


class Liveness:
    """Suspicion only changes the order in which holders are asked."""

    def __init__(self, directory: Directory, rpc: AsyncClient) -> None:
        self._directory = directory
        self._rpc = rpc
        self._suspicion_deadlines: dict[int, float] = {}
        self._probes: dict[tuple[int, float], asyncio.Task[bool]] = {}

    def list_suspects(self) -> set[int]:
        now = time.monotonic()
        deadlines = self._suspicion_deadlines.copy()
        dead = {member.node for member in self._directory.list_members() if not member.is_alive}
        return dead | {node for node, deadline in deadlines.items() if now < deadline}

    def suspect_node(self, node: int) -> None:
        self._suspicion_deadlines[node] = time.monotonic() + _SUSPICION_SECONDS

    async def probe_node(self, node: int, timeout: float) -> bool:
        """Return whether the node's worker answers. Concurrent callers share one probe."""
        key = (node, timeout)
        if key not in self._probes:
            self._probes[key] = asyncio.create_task(self._send_probe(node, timeout))
            self._probes[key].add_done_callback(lambda _: self._probes.pop(key))
        return await asyncio.shield(self._probes[key])

    async def _send_probe(self, node: int, timeout: float) -> bool:
        try:
            address = self._directory.get_address(node)
            await self._rpc.call_data(address, PROBE_WORKER, Empty(), timeout=timeout)
        except DataUnavailableError:
            self.suspect_node(node)
            return False
        self._suspicion_deadlines.pop(node, None)
        return True
