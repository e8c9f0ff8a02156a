"""Routes all mutations of an array to one commit node, where they queue instead of conflicting.

The choice is only a hint. Nodes rank the candidates alike, so they agree on the replacement of a
silent commit node too. A slow one keeps its role.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import cache, lru_cache
from typing import TypeVar

from msgspec.structs import replace

from shardwire.arrays.messages import MutationRequest, Receipt
from shardwire.checksum import compute_checksum
from shardwire.cluster.link_monitor import LOST_LINKS_TEXT
from shardwire.cluster.messages import PING
from shardwire.cluster.release import OWN_RELEASE
from shardwire.cluster.tasks import discard_task
from shardwire.context import ControlContext
from shardwire.errors import (
    RETRYABLE_ERRORS,
    CatalogUnavailableError,
    NodeUnreachableError,
    OutcomeUnknownError,
)
from shardwire.model import NodeAddress
from shardwire.rpc.endpoint import Empty, Endpoint
from shardwire.rpc.suspects import Suspects

Mutation = TypeVar("Mutation", bound=MutationRequest)

# Silence is counted in ticks of this node's event loop, so its own stall accuses nobody.
_TICK_SECONDS = 0.15
_PROBE_TICK_COUNT = 4
_MAX_FORWARD_COUNT = 2


@lru_cache(maxsize=1024)
def _rank_nodes(context: ControlContext, array: str, view_revision: int) -> list[NodeAddress]:
    # A 0.3.0 node registers again and again, although the others report it as failed.
    members = [m for m in context.membership.list_members() if m.release == OWN_RELEASE.shardwire]
    return sorted(
        (member.address for member in members if member.is_alive),
        key=lambda address: -compute_checksum(f"{array}/{address.node}".encode()),
    )


def choose_commit_node(context: ControlContext, array: str) -> NodeAddress:
    ranked = _rank_nodes(context, array, context.membership.revision)
    return ranked[0] if ranked else context.config.address


class CommitRouter:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._suspects = Suspects()
        self._probes: dict[NodeAddress, asyncio.Task[bool]] = {}
        self._answer_times: dict[NodeAddress, float] = {}

    async def route_mutation(
        self,
        endpoint: Endpoint[Mutation, Receipt],
        request: Mutation,
        run_locally: Callable[[Mutation], Awaitable[Receipt]],
        deadline: float,
    ) -> Receipt:
        context, silent_node, forward_count = self._context, None, 0
        try:
            for address in _rank_nodes(context, request.array, context.membership.revision):
                if address.node == context.config.node or forward_count == _MAX_FORWARD_COUNT:
                    break
                key = address.host, address.control_port
                is_reported = key in request.suspects and not self._has_answered(address)
                if not is_reported and address not in self._suspects:
                    forward_count += 1
                    try:
                        return await self._forward_mutation(address, endpoint, request, deadline)
                    except CatalogUnavailableError:
                        self._suspects.add(address)
                    except NodeUnreachableError as error:
                        silent_node = address.node
                        if LOST_LINKS_TEXT in str(error):
                            self._suspects.add(address)
                if address in self._suspects:
                    request = replace(request, suspects=request.suspects | {key})
            return await run_locally(request)
        except RETRYABLE_ERRORS as error:
            if silent_node is not None:
                raise OutcomeUnknownError(f"node {silent_node} did not answer; {error}") from error
            raise

    async def _forward_mutation(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Mutation, Receipt],
        request: Mutation,
        deadline: float,
    ) -> Receipt:
        """Wait for the result while the node answers any call. All waiters share one probe."""
        call = asyncio.create_task(
            self._context.rpc.call_control(
                address, endpoint, request, timeout=deadline - time.monotonic(), is_mutation=True
            )
        )
        try:
            while not (await asyncio.wait([call], timeout=_TICK_SECONDS))[0]:
                probe = self._probes.get(address)
                if probe is None or probe.done():
                    if self._has_answered(address):
                        continue
                    probe = self._context.start_task(self._probe_node(address))
                    self._probes[address] = probe
                await asyncio.wait([call, probe], return_when=asyncio.FIRST_COMPLETED)
                if not call.done() and not probe.result():
                    raise NodeUnreachableError(f"commit node {address.node} is silent")
            receipt = call.result()
        finally:
            discard_task(call)
        self._answer_times[address] = time.monotonic()
        return receipt

    def _has_answered(self, address: NodeAddress) -> bool:
        return time.monotonic() - self._answer_times.get(address, 0.0) < _TICK_SECONDS

    async def _probe_node(self, address: NodeAddress) -> bool:
        start_time = time.monotonic()

        ping = asyncio.create_task(self._ping_node(address))
        try:
            for _ in range(_PROBE_TICK_COUNT):
                await asyncio.wait([ping], timeout=_TICK_SECONDS)
                if self._answer_times.get(address, 0.0) > start_time:
                    return True
        finally:
            discard_task(ping)
        self._suspects.add(address)
        return False

    async def _ping_node(self, address: NodeAddress) -> None:
        timeout = 2 * _PROBE_TICK_COUNT * _TICK_SECONDS
        await self._context.rpc.call_control(address, PING, Empty(), timeout=timeout)
        self._answer_times[address] = time.monotonic()


@cache
def get_commit_router(context: ControlContext) -> CommitRouter:
    return CommitRouter(context)
