"""Failure hints from a ring of heartbeats.

Each node probes only the next live node, so its traffic and connections do not depend on the
cluster's size. As in SWIM, a second node must also fail to reach a suspect before it is reported.
"""

import asyncio
import logging
import random
import time
from collections.abc import Sequence

from shardwire.cluster.members import Member
from shardwire.cluster.messages import PING, PROBE_NODE, ProbeRequest
from shardwire.context import ControlContext
from shardwire.errors import NodeUnreachableError, OverloadedError
from shardwire.model import NodeAddress
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

PROBE_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 0.7
_MAX_PROBE_WIDTH = 64
_MAX_FAILED_REJOIN_COUNT = 15


def select_successors(members: Sequence[Member], node: int, count: int) -> list[Member]:
    """Return up to `count` live members that follow `node` on the ring of node IDs."""
    live_members = [member for member in members if member.is_alive]
    after = [member for member in live_members if member.address.node > node]
    before = [member for member in live_members if member.address.node < node]
    return (after + before)[:count]


class FailureDetector:
    def __init__(self, context: ControlContext) -> None:
        self._address = context.config.address
        self._membership = context.membership
        self._rpc = context.rpc
        self._probe_width = 1
        self._failed_rejoin_count = 0
        self._successors: list[Member] = []
        self._successors_revision = -1

    async def ping_node(self, address: NodeAddress) -> Empty:
        return await self._rpc.call_control(address, PING, Empty(), timeout=PROBE_TIMEOUT_SECONDS)

    async def probe_successors(self) -> None:
        membership = self._membership
        if not membership.is_alive(self._address.node):
            return
        if self._successors_revision != membership.revision:
            self._successors_revision = membership.revision
            self._successors = select_successors(
                membership.list_members(), self._address.node, _MAX_PROBE_WIDTH
            )
        targets = self._successors[: self._probe_width]
        failures = await asyncio.gather(*map(self._probe_member, targets))
        # Adjacent nodes fail together when a rack does, so a failure widens the next round.
        self._probe_width = min(8 * self._probe_width, _MAX_PROBE_WIDTH) if any(failures) else 1
        if any(failures):
            await membership.refresh()

    async def maintain_registration(self) -> None:
        """Refresh the view, and register again if this node was wrongly reported as dead."""
        await self._membership.refresh()
        if not self._membership.is_started:
            return
        member = self._membership.get_member(self._address.node)
        is_reported_dead = member is not None and not member.is_alive
        self._failed_rejoin_count = self._failed_rejoin_count + 1 if is_reported_dead else 0
        if not self._membership.is_registered or (is_reported_dead and await self._can_rejoin()):
            await self._membership.register()

    async def _can_rejoin(self) -> bool:
        """Keep a node that reaches the catalog, but that no node reaches, from flapping."""
        witnesses = [member for member in self._membership.list_members() if member.is_alive]
        # The witnesses may all have failed too, with no live node left to report them.
        if not witnesses or self._failed_rejoin_count > _MAX_FAILED_REJOIN_COUNT:
            return True
        return await self._is_reachable(self._address, random.choice(witnesses))

    async def _probe_member(self, member: Member) -> bool:
        """Return True after reporting `member` as dead."""
        if await self._is_reachable(member.address):
            return False
        candidates = [other for other in self._successors if other.node != member.node]
        witnesses = [None, *random.sample(candidates, min(1, len(candidates)))]
        start_time = time.monotonic()
        results = await asyncio.gather(
            *(self._is_reachable(member.address, witness) for witness in witnesses)
        )
        # If this process was paused or starved, its timeouts say nothing about the member.
        if any(results) or time.monotonic() - start_time > 1.5 * PROBE_TIMEOUT_SECONDS:
            return False
        await self._membership.report_failure(member)
        logger.warning("node %d does not answer heartbeats", member.node)
        return True

    async def _is_reachable(self, address: NodeAddress, witness: Member | None = None) -> bool:
        try:
            if witness is None:
                await self.ping_node(address)
            else:
                await self._rpc.call_control(
                    witness.address,
                    PROBE_NODE,
                    ProbeRequest(address),
                    timeout=PROBE_TIMEOUT_SECONDS,
                )
        except (NodeUnreachableError, OverloadedError) as error:
            return isinstance(error, OverloadedError)
        return True
