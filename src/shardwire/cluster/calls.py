"""Calls to the other nodes of a cluster, under the policy of cluster/silence.py."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from functools import cache, partial
from typing import Any, TypeVar

from msgspec import Struct

from shardwire.cluster.holder_errors import combine_holder_errors
from shardwire.cluster.members import MemberView
from shardwire.cluster.messages import PING
from shardwire.cluster.silence import PROBE_TIMEOUT_SECONDS, TICK_SECONDS, SilenceMonitor
from shardwire.cluster.tasks import discard_task
from shardwire.context import ControlContext
from shardwire.errors import (
    DataUnavailableError,
    OverloadedError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Access, Empty, Endpoint, Request, Response
from shardwire.rpc.suspects import Suspects

Result = TypeVar("Result")


class SuspectList(Struct, frozen=True):
    nodes: frozenset[int] = frozenset()


PROBE_WORKER = Endpoint("probe_worker", Empty, SuspectList, Access.NODE)

_UNLIMITED_SECONDS = 1e6


class PeerCaller(SilenceMonitor):
    """Calls workers from one event loop, of a worker or a control process."""

    def __init__(self, rpc: AsyncClient, members: MemberView, own_node: int = 0) -> None:
        super().__init__(members, own_node, rpc.suspects, self._probe_worker)
        self._rpc = rpc

    def list_nodes(self) -> list[int]:
        return [member.node for member in self._members.list_members()]

    def is_dead(self, node: int) -> bool:
        return not self._members.is_alive(node)

    async def call_node(
        self, node: int, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        address = self._members.get_address(node)
        call = self._rpc.call_data(address, endpoint, request, timeout=_UNLIMITED_SECONDS)
        return await self.watch_call(address, call)

    def _probe_worker(self, address: NodeAddress) -> Awaitable[SuspectList]:
        return self._rpc.call_data(address, PROBE_WORKER, Empty(), timeout=PROBE_TIMEOUT_SECONDS)


@cache
def get_peer_caller(context: ControlContext) -> PeerCaller:
    return PeerCaller(context.rpc, context.membership, context.config.node)


@cache
def get_control_monitor(context: ControlContext) -> SilenceMonitor:
    """Return the monitor of the calls to other nodes' control ports."""
    send_probe = partial(ping_node, context)
    return SilenceMonitor(context.membership, context.config.node, Suspects(), send_probe)


def ping_node(context: ControlContext, address: NodeAddress) -> Awaitable[object]:
    return context.rpc.call_control(address, PING, Empty(), timeout=PROBE_TIMEOUT_SECONDS)


async def call_any_holder(
    holders: Iterable[int],
    call_holder: Callable[[int], Coroutine[Any, Any, Result]],
    is_suspect: Callable[[int], bool],
    accept_result: Callable[[Result], Awaitable[None]] | None = None,
    subject: str = "",
) -> Result:
    """Return the first result. The next holder is called once all earlier ones fail or are suspect.

    Args:
        accept_result: Runs for one result at a time. DataUnavailableError rejects the result.

    Raises:
        DataUnavailableError: Every holder failed. The message has `subject` and the causes.
        OverloadedError: At once, because a call to the next holder would spread the overload.
    """
    untried = sorted(holders, key=is_suspect)
    calls: dict[asyncio.Task[Result], int] = {}
    errors: dict[int, Exception] = {}
    try:
        while untried or calls:
            if untried and all(map(is_suspect, calls.values())):
                node = untried.pop(0)
                calls[asyncio.create_task(call_holder(node))] = node
            finished, _ = await asyncio.wait(
                calls, timeout=TICK_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for call in finished:
                node = calls.pop(call)
                try:
                    if accept_result is not None:
                        await accept_result(call.result())
                    return call.result()
                except OverloadedError:
                    raise
                except DataUnavailableError as error:
                    errors[node] = error
    finally:
        for call in calls:
            discard_task(call)
    raise combine_holder_errors(errors, subject)
