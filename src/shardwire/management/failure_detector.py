"""Failure hints from a ring of heartbeats.

Each node probes only the next live node, so its traffic and connections do not depend on the
cluster's size. As in SWIM, a second node must also fail to reach a suspect before it is reported.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from enum import Enum, auto
from itertools import takewhile

from shardwire.cluster.members import Member, select_successors
from shardwire.cluster.membership import describe_silent_nodes
from shardwire.cluster.messages import PING, PROBE_NODE, NodeProbeRequest
from shardwire.cluster.quorum import sample_members
from shardwire.cluster.registration import RegistrationReply, RegistrationRequest
from shardwire.concurrency.adaptive_timeout import AdaptiveTimeout
from shardwire.context import ControlContext
from shardwire.errors import NodeUnreachableError, OverloadedError, ShardwireError
from shardwire.management.releases import (
    OTHER_PROTOCOL,
    check_release,
    elect_running_release,
    get_own_release,
    is_version_mismatch,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

PROBE_INTERVAL_SECONDS = 0.5
_MIN_TIMEOUT_SECONDS = 0.7
_MAX_TIMEOUT_SECONDS = 5.0
_MAX_PROBE_WIDTH = 32
_SAMPLED_PEER_COUNT = 3
_MAX_SILENT_PROBE_COUNT = 2


class _ProbeResult(Enum):
    ALIVE = auto()
    # The target's host or the witness answered, so this node's own network works.
    FAILED = auto()
    SILENT = auto()
    # The target answered this node, with another release than most running nodes.
    OUTVOTED = auto()


def may_be_isolated(
    own_domain: str, target: Member, peers: Sequence[Member], responders: Sequence[Member]
) -> bool:
    """Return whether no answer shows that this node and its failure domain reach the others."""
    if any(peer.failure_domain not in (own_domain, target.failure_domain) for peer in peers):
        return all(member.failure_domain == own_domain for member in responders)
    # Without a third domain, a partition looks like the loss of the target's domain.
    return bool(peers) and not responders


class FailureDetector:
    def __init__(self, context: ControlContext) -> None:
        self._address = context.config.address
        self._domain = context.config.failure_domain
        self._membership = context.membership
        self._context = context
        self._timeout = AdaptiveTimeout(_MIN_TIMEOUT_SECONDS, _MAX_TIMEOUT_SECONDS)
        self._probe_width = 1
        self._silent_probe_count = 0
        self._successors: list[Member] = []
        self._successors_revision = -1
        # The catalog's revision at the last probe that was answered.
        self._answer_revision = 0

    async def ping_node(self, address: NodeAddress) -> Empty:
        if await self._is_outvoted(address):
            raise NodeUnreachableError(f"node {address.node} runs another release than most nodes")
        return Empty()

    async def _is_outvoted(self, address: NodeAddress) -> bool:
        """Raise NodeUnreachableError if the node does not answer."""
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
        own_release = get_own_release(self._context)
        if release == own_release or (await elect_running_release(self._context))[0] != own_release:
            return False
        logger.error("node %d runs %s, but most nodes run %s", address.node, release, own_release)
        return True

    async def probe_successors(self) -> None:
        membership = self._membership
        # After a quick restart, the record is still alive although this node may be refused.
        is_admitted = membership.is_started and self._context.server.refusal is None
        if not (is_admitted and membership.is_alive(self._address.node)):
            self._silent_probe_count, self._probe_width = 0, 1
            return
        if self._successors_revision != membership.revision:
            self._successors_revision = membership.revision
            self._successors = select_successors(
                membership.list_members(), self._address.node, _MAX_PROBE_WIDTH
            )
        # A node without the catalog cannot report its own successor.
        marked_count = len(list(takewhile(lambda each: each.lacks_catalog, self._successors)))
        targets = self._successors[: marked_count + self._probe_width]
        failures = await asyncio.gather(*map(self._probe_member, targets))
        # Adjacent nodes fail together when a rack does, so a failure widens the next round.
        self._probe_width = min(2 * self._probe_width, _MAX_PROBE_WIDTH) if any(failures) else 1
        if any(failures):
            await membership.refresh()

    async def maintain_registration(self) -> None:
        """Refresh the view, and register again if this node was wrongly reported as dead."""
        membership, is_view_current = self._membership, False
        try:
            await membership.refresh()
            if not (membership.is_started and self._context.worker.is_alive):
                return
            is_view_current = True
            self._set_isolated(self._is_reported_dead())
            is_complete = membership.is_registered and membership.is_listed
            if not is_complete and await check_release(self._context):
                is_rejoin = membership.is_registered and self._is_reported_dead()
                await membership.register(is_rejoin=is_rejoin)
        finally:
            self._set_isolated(is_view_current and self._is_reported_dead())

    async def register_member(self, request: RegistrationRequest) -> RegistrationReply:
        address = request.member.address
        if request.is_rejoin and await self._run_probe(address) is not _ProbeResult.ALIVE:
            return RegistrationReply(None)
        registration = await self._membership.register_member(request)
        return RegistrationReply(registration)

    def _is_reported_dead(self) -> bool:
        member = self._membership.get_member(self._address.node)
        return member is not None and not member.is_alive

    def _set_isolated(self, is_isolated: bool) -> None:
        message = f"the other nodes cannot reach node {self._address.node}"
        if silent_nodes := self._membership.silent_sponsors:
            message += f": {describe_silent_nodes(silent_nodes)}"
        self._context.server.isolation_message = message if is_isolated else None

    async def _probe_member(self, member: Member) -> bool:
        """Return True after reporting `member` as dead."""
        first_result = await self._run_probe(member.address)
        if first_result is _ProbeResult.ALIVE:
            if self._probe_width == 1:
                self._answer_revision = self._membership.get_latest_revision()
            self._silent_probe_count = 0
            return False
        if first_result is _ProbeResult.OUTVOTED:
            # All nodes have voted, and a witness with the target's release would find it healthy.
            await self._membership.report_failure(member, self._answer_revision)
            return True
        candidates = [
            other
            for other in self._membership.list_members()
            if other.is_alive and other.node not in (member.node, self._address.node)
        ]
        peers = sample_members(candidates, _SAMPLED_PEER_COUNT)
        start_time, timeout = time.monotonic(), self._timeout.seconds
        results, peer_results = await asyncio.gather(
            asyncio.gather(*(self._run_probe(member.address, peer) for peer in [None, *peers])),
            asyncio.gather(*(self._run_probe(peer.address) for peer in peers)),
        )
        # A timeout is no evidence if this process was paused, or if a late answer has arrived.
        if (
            _ProbeResult.ALIVE in results
            or max(time.monotonic() - start_time, self._timeout.seconds) > 1.2 * timeout
        ):
            return False
        probes = zip([member, *peers, *peers], [*results, *peer_results], strict=True)
        responders = [other for other, result in probes if result is not _ProbeResult.SILENT]
        if may_be_isolated(self._domain, member, peers, responders):
            # This node may be the one that is cut off. If so, the others report it first, which
            # fences its own reports. Each round reports twice as many nodes of its domain.
            self._silent_probe_count += 1
            # Reported nodes count too, or the limit would fall while the others approach this node.
            members = self._membership.list_members()
            domain_size = sum(other.failure_domain == self._domain for other in members)
            has_remote_peer = any(other.failure_domain != self._domain for other in candidates)
            extra_round_count = domain_size.bit_length() - 1 if has_remote_peer else 0
            if self._silent_probe_count <= _MAX_SILENT_PROBE_COUNT + extra_round_count:
                return False
        if await self._membership.report_failure(member, self._answer_revision):
            logger.warning("node %d does not answer heartbeats", member.node)
        return True

    async def _run_probe(self, address: NodeAddress, witness: Member | None = None) -> _ProbeResult:
        # The probe outlives the wait: its late answer raises the timeout and keeps its connection.
        probe = self._context.start_task(self._send_probe(address, witness))
        await asyncio.wait([probe], timeout=self._timeout.seconds)
        return probe.result() if probe.done() else _ProbeResult.SILENT

    async def _send_probe(self, address: NodeAddress, witness: Member | None) -> _ProbeResult:
        try:
            if witness is None:
                if await self._is_outvoted(address):
                    return _ProbeResult.OUTVOTED
            else:
                await self._context.rpc.call_control(
                    witness.address,
                    PROBE_NODE,
                    NodeProbeRequest(address),
                    timeout=_MAX_TIMEOUT_SECONDS,
                )
        except OverloadedError:
            pass
        except NodeUnreachableError as error:
            cause = error.__cause__
            has_answer = cause is None or isinstance(cause, ConnectionRefusedError)
            return _ProbeResult.FAILED if has_answer else _ProbeResult.SILENT
        return _ProbeResult.ALIVE
