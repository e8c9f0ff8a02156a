"""The policy for calls to workers: a call may take any time while its worker answers.

Only silence makes a worker suspect, and any reply ends the silence. A busy worker is therefore not
probed, and a slow call is neither repeated nor sent to another holder.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NoReturn, TypeVar

from msgspec import Struct

from shardwire.cluster.members import MemberView
from shardwire.cluster.tasks import discard_task
from shardwire.errors import (
    DataUnavailableError,
    NodeUnreachableError,
    OverloadedError,
    ShardwireError,
)
from shardwire.model import NodeAddress
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Access, Empty, Endpoint, Request, Response

Result = TypeVar("Result")


class SuspectList(Struct, frozen=True):
    nodes: frozenset[int] = frozenset()


PROBE_WORKER = Endpoint("probe_worker", Empty, SuspectList, Access.NODE)

# Silence is counted in ticks of the caller's event loop, so its own stall accuses nobody.
TICK_SECONDS = 0.1
_FIRST_PROBE_TICKS = 2
_MAX_PROBE_TICKS = 8
# These two count from the first probe that has no answer.
_SUSPICION_TICKS = 4
_FAILURE_TICKS = 74
# A new connection replaces one that TCP's backoff would delay after a partition heals.
_PROBE_TIMEOUT_SECONDS = 2.5
_UNLIMITED_SECONDS = 1e6


@dataclass(eq=False)
class _Peer:
    """A worker with unfinished calls."""

    timeouts: set[asyncio.Timeout] = field(default_factory=set)
    silent_ticks: int = 0
    probe_ticks: int = _FIRST_PROBE_TICKS
    probe: asyncio.Task[None] | None = None


class PeerCaller:
    """Belongs to one event loop, of a worker or a control process."""

    def __init__(self, rpc: AsyncClient, members: MemberView, own_node: int = 0) -> None:
        self.own_node = own_node
        self._rpc = rpc
        self._members = members
        self._peers: dict[NodeAddress, _Peer] = {}
        self._answer_times: dict[NodeAddress, float] = {}
        self._timer: asyncio.TimerHandle | None = None

    def is_suspect(self, node: int) -> bool:
        """Suspicion only changes the order in which holders are asked."""
        return not self._members.is_responsive(node, self._rpc.suspects)

    def add_suspect(self, node: int) -> None:
        if member := self._members.get_member(node):
            self._rpc.suspects.add(member.address)

    def list_nodes(self) -> list[int]:
        return [member.node for member in self._members.list_members()]

    def is_dead(self, node: int) -> bool:
        return not self._members.is_alive(node)

    def list_suspects(self) -> set[int]:
        return self._members.list_unresponsive_nodes(self._rpc.suspects)

    def has_answered_probe(self, node: int, start_time: float) -> bool:
        """Any reply since `start_time` counts."""
        if self.is_suspect(node):
            return False
        return self._answer_times.get(self._members.get_address(node), 0.0) > start_time

    async def raise_on_suspicion(self, nodes: Collection[int]) -> NoReturn:
        """Run this beside calls to `nodes` that have an alternative."""
        while True:
            await asyncio.sleep(2 * TICK_SECONDS)
            if silent_nodes := sorted(filter(self.is_suspect, nodes)):
                raise NodeUnreachableError(f"nodes {silent_nodes} answer no probe")

    async def call_node(
        self, node: int, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        """Raise NodeUnreachableError after a long silence."""
        address = self._members.get_address(node)
        peer = self._peers.setdefault(address, _Peer())
        self._schedule_tick()
        try:
            async with asyncio.timeout(None) as timeout:
                peer.timeouts.add(timeout)
                response = await self._call_worker(address, endpoint, request, _UNLIMITED_SECONDS)
        except TimeoutError:
            raise NodeUnreachableError(
                f"node {address.node} answered no probe within {_FAILURE_TICKS * TICK_SECONDS:g} s"
            ) from None
        finally:
            peer.timeouts.discard(timeout)
        peer.probe_ticks = _FIRST_PROBE_TICKS
        return response

    async def _call_worker(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        timeout: float,
    ) -> Response:
        try:
            response = await self._rpc.call_data(address, endpoint, request, timeout=timeout)
        except ShardwireError as error:
            if not isinstance(error, NodeUnreachableError):
                self._record_answer(address)
            raise
        self._record_answer(address)
        return response

    def _record_answer(self, address: NodeAddress) -> None:
        self._answer_times[address] = time.monotonic()
        if peer := self._peers.get(address):
            peer.silent_ticks = 0

    def _schedule_tick(self) -> None:
        if self._peers and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(TICK_SECONDS, self._check_peers)

    def _check_peers(self) -> None:
        self._timer = None
        for address, peer in list(self._peers.items()):
            if not peer.timeouts:
                del self._peers[address]
                if peer.probe is not None:
                    discard_task(peer.probe)
                continue
            peer.silent_ticks += 1
            unanswered_ticks = peer.silent_ticks - peer.probe_ticks
            if unanswered_ticks >= 0 and (peer.probe is None or peer.probe.done()):
                peer.probe = asyncio.create_task(self._probe_worker(address, peer))
            if unanswered_ticks >= _SUSPICION_TICKS:
                self._rpc.suspects.add(address)
            while unanswered_ticks >= _FAILURE_TICKS and peer.timeouts:
                peer.timeouts.pop().reschedule(0)
        self._schedule_tick()

    async def _probe_worker(self, address: NodeAddress, peer: _Peer) -> None:
        with suppress(ShardwireError):
            await self._call_worker(address, PROBE_WORKER, Empty(), _PROBE_TIMEOUT_SECONDS)
            peer.probe_ticks = min(2 * peer.probe_ticks, _MAX_PROBE_TICKS)


async def call_any_holder(
    holders: Iterable[int],
    call_holder: Callable[[int], Coroutine[Any, Any, Result]],
    is_suspect: Callable[[int], bool],
    accept_result: Callable[[Result], Awaitable[None]] | None = None,
) -> Result:
    """Return the first result. The next holder is called once all earlier ones fail or are suspect.

    Args:
        accept_result: Runs for one result at a time. DataUnavailableError rejects the result.

    Raises:
        DataUnavailableError: Every holder failed. The message lists the causes.
    """
    untried = sorted(holders, key=is_suspect)
    calls: dict[asyncio.Task[Result], int] = {}
    causes: dict[str, None] = {}
    try:
        while untried or calls:
            if untried and all(map(is_suspect, calls.values())):
                node = untried.pop(0)
                calls[asyncio.create_task(call_holder(node))] = node
            finished, _ = await asyncio.wait(
                calls, timeout=TICK_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for call in finished:
                del calls[call]
                try:
                    if accept_result is not None:
                        await accept_result(call.result())
                    return call.result()
                except OverloadedError:
                    raise
                except DataUnavailableError as error:
                    causes[str(error)] = None
    finally:
        for call in calls:
            discard_task(call)
    raise DataUnavailableError("; ".join(causes) or "no holder is a member of the cluster")
