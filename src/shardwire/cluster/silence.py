"""The policy for silence between nodes: a call may take any time while its node answers.

A node with an unfinished call passes through these states, and any reply returns it to the first:

answering   It has replied to some call lately. A busy node is therefore not probed.
quiet       A probe is overdue. cluster/link_monitor.py starts to check this node's own links.
suspect     Calls that have an alternative use it, and later calls try other nodes first.
failed      All calls to the node end. That is at once if its host is silent too, and it or this
            node is reported as failed. Otherwise the calls wait some seconds for a pause to end.

Silence is counted in ticks of the caller's event loop, so its own stall accuses nobody. A node's
two ports are judged apart, because either process can hang alone.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn, TypeVar

from shardwire.cluster.members import MemberView
from shardwire.cluster.tasks import discard_task
from shardwire.errors import NodeUnreachableError, ShardwireError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.async_client import is_host_reachable
from shardwire.rpc.suspects import Suspects

Result = TypeVar("Result")

TICK_SECONDS = 0.1
_FIRST_PROBE_TICKS = 2
_MAX_PROBE_TICKS = 8
# These two count from the first probe that has no answer.
SUSPICION_TICKS = 4
_FAILURE_TICKS = 74
# A new connection replaces one that TCP's backoff would delay after a partition heals.
PROBE_TIMEOUT_SECONDS = 2.5


@dataclass(eq=False)
class _Peer:
    """A node with unfinished calls."""

    timeouts: set[asyncio.Timeout] = field(default_factory=set)
    silent_ticks: int = 0
    probe_ticks: int = _FIRST_PROBE_TICKS
    probe: asyncio.Task[None] | None = None
    # Its result is whether the host is silent.
    host_probe: asyncio.Task[bool] | None = None


class SilenceMonitor:
    """Watches the calls of one event loop to one kind of port."""

    def __init__(
        self,
        members: MemberView,
        own_node: int,
        suspects: Suspects,
        send_probe: Callable[[NodeAddress], Awaitable[object]],
    ) -> None:
        self.own_node = own_node
        self.suspects = suspects
        self._members = members
        self._send_probe = send_probe
        self._peers: dict[NodeAddress, _Peer] = {}
        self._answer_times: dict[NodeAddress, float] = {}
        # The event loop holds only weak references to tasks.
        self._late_probes: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None

    def is_suspect(self, node: int) -> bool:
        """Suspicion only changes the order in which nodes are asked."""
        return not self._members.is_responsive(node, self.suspects)

    def add_suspect(self, node: int) -> None:
        if member := self._members.get_member(node):
            self.suspects.add(member.address)

    def list_suspects(self) -> set[int]:
        return self._members.list_unresponsive_nodes(self.suspects)

    def list_live_suspects(self) -> frozenset[int]:
        """Return the suspects of which a callee may not know."""
        if not self.suspects:
            return frozenset()
        return frozenset(filter(self._members.is_alive, self.list_suspects()))

    async def verify_suspects(self, nodes: Collection[int]) -> None:
        """Give each of a caller's suspects one tick to answer, because the caller has waited.

        Without that probe, suspicion could pass between nodes for as long as they call each other.
        """
        probes = {
            asyncio.create_task(self._probe_node(self._members.get_address(node), _Peer())): node
            for node in nodes
            if node != self.own_node and not self.is_suspect(node)
        }
        for probe in (await asyncio.wait(probes, timeout=TICK_SECONDS))[1] if probes else ():
            # A late answer still ends the suspicion.
            self._late_probes.add(probe)
            probe.add_done_callback(self._late_probes.discard)
            self.add_suspect(probes[probe])

    def list_quiet_nodes(self) -> set[int]:
        """Suspects count too. Any thread may call this."""
        peers = self._peers.copy().items()
        quiet = {address.node for address, peer in peers if peer.silent_ticks > peer.probe_ticks}
        return quiet | self.list_suspects()

    def has_answered(self, node: int, start_time: float) -> bool:
        """Any reply since `start_time` counts."""
        if self.is_suspect(node):
            return False
        return self._answer_times.get(self._members.get_address(node), 0.0) > start_time

    async def raise_on_suspicion(self, nodes: Collection[int]) -> NoReturn:
        """Run this beside calls to `nodes` that have an alternative."""
        # A node may have been suspect before the call, and have recovered.
        await asyncio.sleep(_FIRST_PROBE_TICKS * TICK_SECONDS)
        while not (silent_nodes := sorted(filter(self.is_suspect, nodes))):
            await asyncio.sleep(TICK_SECONDS)
        raise NodeUnreachableError(f"nodes {silent_nodes} answer no probe")

    async def watch_call(self, address: NodeAddress, call: Awaitable[Result]) -> Result:
        """Raise NodeUnreachableError once the node has failed."""
        peer = self._peers.setdefault(address, _Peer())
        self._schedule_tick()
        try:
            async with asyncio.timeout(None) as timeout:
                peer.timeouts.add(timeout)
                result = await self._wait_for_reply(address, call)
        except TimeoutError:
            seconds = peer.silent_ticks * TICK_SECONDS
            message = f"node {address.node} answered no probe within {seconds:.2g} s"
            raise NodeUnreachableError(message) from None
        finally:
            peer.timeouts.discard(timeout)
        peer.probe_ticks = _FIRST_PROBE_TICKS
        return result

    async def _wait_for_reply(self, address: NodeAddress, call: Awaitable[Result]) -> Result:
        try:
            result = await call
        except ShardwireError as error:
            if not isinstance(error, NodeUnreachableError):
                self._record_answer(address)
            elif error.__cause__ is not None:
                self.suspects.add(address)
            raise
        self._record_answer(address)
        return result

    def _record_answer(self, address: NodeAddress) -> None:
        self._answer_times[address] = time.monotonic()
        self.suspects.discard(address)
        if peer := self._peers.get(address):
            if peer.host_probe is not None:
                discard_task(peer.host_probe)
            peer.silent_ticks, peer.host_probe = 0, None

    def _schedule_tick(self) -> None:
        if self._peers and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(TICK_SECONDS, self._check_peers)

    def _check_peers(self) -> None:
        self._timer = None
        for address, peer in list(self._peers.items()):
            if not peer.timeouts:
                del self._peers[address]
                for probe in filter(None, (peer.probe, peer.host_probe)):
                    discard_task(probe)
                continue
            peer.silent_ticks += 1
            unanswered_ticks = peer.silent_ticks - peer.probe_ticks
            if unanswered_ticks >= 0 and (peer.probe is None or peer.probe.done()):
                peer.probe = asyncio.create_task(self._probe_node(address, peer))
            if (
                unanswered_ticks >= 0
                and not peer.host_probe
                and self._is_failure_reported(address.node)
            ):
                peer.host_probe = asyncio.create_task(_is_host_silent(address))
            if unanswered_ticks < SUSPICION_TICKS:
                continue
            self.suspects.add(address)
            is_confirmed = peer.host_probe and peer.host_probe.done() and peer.host_probe.result()
            if is_confirmed or unanswered_ticks >= _FAILURE_TICKS:
                while peer.timeouts:
                    peer.timeouts.pop().reschedule(0)
        self._schedule_tick()

    def _is_failure_reported(self, node: int) -> bool:
        is_alive = self._members.is_alive
        return node != self.own_node and not (is_alive(node) and is_alive(self.own_node))

    async def _probe_node(self, address: NodeAddress, peer: _Peer) -> None:
        with suppress(ShardwireError):
            await self._wait_for_reply(address, self._send_probe(address))
            peer.probe_ticks = min(2 * peer.probe_ticks, _MAX_PROBE_TICKS)


async def collect_results(
    probes: Collection[asyncio.Task[bool]], tick_count: int, tick_seconds: float | None = None
) -> list[bool]:
    """A probe that is unfinished after `tick_count` ticks has failed."""
    for _ in range(tick_count if probes else 0):
        await asyncio.wait(probes, timeout=tick_seconds or TICK_SECONDS)
    return [probe.done() and probe.result() for probe in probes]


async def _is_host_silent(address: NodeAddress) -> bool:
    probe = asyncio.create_task(is_host_reachable(address))
    try:
        return not any(await collect_results([probe], SUSPICION_TICKS - 1))
    finally:
        probe.cancel()
