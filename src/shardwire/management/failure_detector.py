"""Failure hints from a ring of heartbeats.

Each node probes only the next live node, so its traffic and connections do not depend on the
cluster's size. As in SWIM, a second node must also fail to reach a suspect before it is reported.
"""

import asyncio
import logging
import random
import time
from collections.abc import Sequence

from shardwire.adaptive_timeout import AdaptiveTimeout
from shardwire.cluster.members import Member
from shardwire.cluster.messages import PING, PROBE_NODE, NodeProbeRequest
from shardwire.context import ControlContext
from shardwire.errors import NodeUnreachableError, OverloadedError, ShardwireError
from shardwire.management.releases import (
    OTHER_PROTOCOL,
    OWN_RELEASE,
    check_release,
    elect_release,
    is_version_mismatch,
)
from shardwire.model import NodeAddress
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

PROBE_INTERVAL_SECONDS = 0.5
_MIN_TIMEOUT_SECONDS = 0.7
_MAX_TIMEOUT_SECONDS = 5.0
_MAX_PROBE_WIDTH = 32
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
        self._context = context
        self._timeout = AdaptiveTimeout(_MIN_TIMEOUT_SECONDS, _MAX_TIMEOUT_SECONDS)
        self._probe_width = 1
        self._failed_rejoin_count = 0
        self._successors: list[Member] = []
        self._successors_revision = -1

    async def ping_node(self, address: NodeAddress) -> Empty:
        start_time = time.monotonic()
        try:
            release = await self._context.rpc.call_control(
                address, PING, Empty(), timeout=_MAX_TIMEOUT_SECONDS
            )
        except ShardwireError as error:
            if not is_version_mismatch(error):
                raise
            release = OTHER_PROTOCOL
        self._timeout.record_latency(time.monotonic() - start_time)
        if release != OWN_RELEASE and await elect_release(self._context) == OWN_RELEASE:
            message = f"node {address.node} runs {release}, but most nodes run {OWN_RELEASE}"
            logger.error("%s", message)
            raise NodeUnreachableError(message)
        return Empty()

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
        self._probe_width = min(2 * self._probe_width, _MAX_PROBE_WIDTH) if any(failures) else 1
        if any(failures):
            await membership.refresh()

    async def maintain_registration(self) -> None:
        """Refresh the view, and register again if this node was wrongly reported as dead."""
        await self._membership.refresh()
        if not (self._membership.is_started and self._context.worker.is_alive):
            return
        member = self._membership.get_member(self._address.node)
        is_reported_dead = member is not None and not member.is_alive
        self._failed_rejoin_count = self._failed_rejoin_count + 1 if is_reported_dead else 0
        if self._membership.is_registered and not is_reported_dead:
            return
        if await check_release(self._context) and (
            not self._membership.is_registered or await self._can_rejoin()
        ):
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
        start_time, timeout = time.monotonic(), self._timeout.seconds
        results = await asyncio.gather(
            *(self._is_reachable(member.address, witness) for witness in witnesses)
        )
        # A timeout is no evidence if this process was paused, or if a late answer has arrived.
        if (
            any(results)
            or max(time.monotonic() - start_time, self._timeout.seconds) > 1.2 * timeout
        ):
            return False
        await self._membership.report_failure(member)
        logger.warning("node %d does not answer heartbeats", member.node)
        return True

    async def _is_reachable(self, address: NodeAddress, witness: Member | None = None) -> bool:
        # The probe outlives the wait: its late answer raises the timeout and keeps its connection.
        probe = self._context.start_task(self._send_probe(address, witness))
        await asyncio.wait([probe], timeout=self._timeout.seconds)
        return probe.done() and probe.result()

    async def _send_probe(self, address: NodeAddress, witness: Member | None) -> bool:
        try:
            if witness is None:
                await self.ping_node(address)
            else:
                await self._context.rpc.call_control(
                    witness.address,
                    PROBE_NODE,
                    NodeProbeRequest(address),
                    timeout=_MAX_TIMEOUT_SECONDS,
                )
        except (NodeUnreachableError, OverloadedError) as error:
            return isinstance(error, OverloadedError)
        return True
