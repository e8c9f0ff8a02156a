"""Routes all mutations of an array to one commit node, where they queue instead of conflicting.

The choice is only a hint. Nodes rank the candidates alike, so they agree on the replacement of a
silent commit node too. A slow one keeps its role.
"""

import time
from collections.abc import Awaitable, Callable
from functools import cache, lru_cache
from typing import TypeVar

from msgspec.structs import replace

from shardwire.arrays.messages import MutationRequest, Receipt
from shardwire.cluster.calls import get_control_monitor
from shardwire.cluster.release import OWN_RELEASE
from shardwire.cluster.silence import TICK_SECONDS
from shardwire.cluster.tasks import run_until_first
from shardwire.context import ControlContext
from shardwire.errors import (
    RETRYABLE_ERRORS,
    CatalogUnavailableError,
    ErrorReason,
    NodeUnreachableError,
    OutcomeUnknownError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Endpoint
from shardwire.rpc.suspects import Suspects
from shardwire.system.checksum import compute_checksum

Mutation = TypeVar("Mutation", bound=MutationRequest)

_MAX_FORWARD_COUNT = 2


@lru_cache(maxsize=1024)
def _rank_nodes(context: ControlContext, array: str, view_revision: int) -> list[NodeAddress]:
    # A 0.3.0 node registers again and again, although the others report it as failed.
    members = [m for m in context.membership.list_members() if m.release == OWN_RELEASE.shardwire]
    return sorted(
        (member.address for member in members if member.is_healthy),
        key=lambda address: -compute_checksum(f"{array}/{address.node}".encode()),
    )


def choose_commit_node(context: ControlContext, array: str) -> NodeAddress:
    ranked = _rank_nodes(context, array, context.membership.revision)
    return ranked[0] if ranked else context.config.address


class CommitRouter:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._monitor = get_control_monitor(context)
        # The nodes that answer, but lack the catalog or their links.
        self._refusing_nodes = Suspects()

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
                is_reported = key in request.suspects and not self._monitor.has_answered(
                    address.node, time.monotonic() - TICK_SECONDS
                )
                if not (is_reported or self._is_avoided(address)):
                    forward_count += 1
                    try:
                        return await self._forward_mutation(address, endpoint, request, deadline)
                    except CatalogUnavailableError:
                        self._refusing_nodes.add(address)
                    except NodeUnreachableError as error:
                        silent_node = address.node
                        if error.reason == ErrorReason.LOST_LINKS:
                            self._refusing_nodes.add(address)
                if self._is_avoided(address):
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
        call = self._context.rpc.call_control(
            address, endpoint, request, timeout=deadline - time.monotonic(), is_mutation=True
        )
        return await run_until_first(
            self._monitor.watch_call(address, call),
            self._monitor.raise_on_suspicion([address.node]),
        )

    def _is_avoided(self, address: NodeAddress) -> bool:
        return address in self._refusing_nodes or address in self._monitor.suspects


@cache
def get_commit_router(context: ControlContext) -> CommitRouter:
    return CommitRouter(context)
