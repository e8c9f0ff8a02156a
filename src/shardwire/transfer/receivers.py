"""The coordinator's calls that reserve and free memory on its own cluster's nodes."""

import asyncio
import random
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager

from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, ShardwireError
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.transfer.receiver.messages import (
    DISCARD_ATTEMPT,
    GET_CAPACITY,
    RESERVE,
    Capacity,
    Fence,
    ReserveRequest,
)
from shardwire.transfer.tasks import gather_results

_CALL_TIMEOUT_SECONDS = 2.0
_CONNECT_DELAY_SECONDS = 0.1
_RESERVE_TRY_COUNT = 5
_MAX_BACKOFF_SECONDS = 0.1


def get_call_timeout(context: ControlContext) -> float:
    return _CALL_TIMEOUT_SECONDS * context.config.poll_interval_scale


async def _call_nodes(
    context: ControlContext,
    nodes: Iterable[int],
    endpoint: Endpoint[Request, Response],
    build_request: Callable[[int], Request],
) -> dict[int, Response | ShardwireError]:
    async def call_node(node: int) -> tuple[int, Response | ShardwireError]:
        try:
            address = context.membership.get_address(node)
            return node, await context.rpc.call_data(
                address, endpoint, build_request(node), timeout=get_call_timeout(context)
            )
        except ShardwireError as error:
            return node, error

    return dict(await gather_results(map(call_node, nodes)))


async def get_free_bytes(context: ControlContext, nodes: Iterable[int]) -> dict[int, int]:
    """Return the unused and unreserved budget of those nodes that answer."""
    return _select_free_bytes(await _call_nodes(context, nodes, GET_CAPACITY, lambda _: Empty()))


@contextmanager
def connect_in_background(context: ControlContext) -> Iterator[None]:
    """If the block is slow, use its time for the TLS handshakes that the reservations need."""

    async def call_receivers() -> None:
        await asyncio.sleep(_CONNECT_DELAY_SECONDS)
        await get_free_bytes(context, _list_live_nodes(context))

    task = context.start_task(call_receivers())
    try:
        yield
    finally:
        task.cancel()


def _list_live_nodes(context: ControlContext) -> list[int]:
    return [member.node for member in context.membership.list_members() if member.is_alive]


def _select_free_bytes(results: Mapping[int, Capacity | ShardwireError]) -> dict[int, int]:
    return {
        node: result.available_bytes
        for node, result in results.items()
        if not isinstance(result, ShardwireError)
    }


async def set_reservations(
    context: ControlContext,
    fence: Fence,
    reservations: Mapping[int, int],
    is_new_plan: bool = False,
) -> dict[int, int]:
    """Set each node's total for the attempt. Return the free bytes of the nodes that answered."""
    results = await _call_nodes(
        context,
        reservations,
        RESERVE,
        lambda n: ReserveRequest(fence, reservations[n], is_new_plan),
    )
    for node, result in results.items():
        if isinstance(result, InsufficientMemoryError):
            raise InsufficientMemoryError(
                f"the slice needs {sum(reservations.values())} bytes with its copies, and its "
                f"share does not fit on destination node {node}: {result}"
            )
        if isinstance(result, ShardwireError) and not isinstance(result, DataUnavailableError):
            raise result
    return _select_free_bytes(results)


async def reserve_atomically(
    context: ControlContext, fence: Fence, reservations: Mapping[int, int]
) -> dict[int, int]:
    """Like set_reservations for a new plan, but all or nothing.

    Racing transfers can each take some of the nodes. A random backoff lets one take all.
    """
    try_count = 0
    while True:
        try:
            free_bytes = await set_reservations(context, fence, reservations, is_new_plan=True)
        except InsufficientMemoryError:
            await release_reservations(context, fence, reservations)
            try_count += 1
            if try_count == _RESERVE_TRY_COUNT:
                raise
            await asyncio.sleep(random.uniform(0, _MAX_BACKOFF_SECONDS))
        else:
            if len(free_bytes) < len(reservations):
                await release_reservations(context, fence, free_bytes)
            return free_bytes


async def release_reservations(context: ControlContext, fence: Fence, nodes: Iterable[int]) -> None:
    await _call_nodes(context, nodes, RESERVE, lambda _: ReserveRequest(fence, 0))


async def finish_attempt(context: ControlContext, fence: Fence, is_committed: bool) -> None:
    """Free the attempt's spare memory now. Collection frees it on nodes that miss the call."""
    nodes = _list_live_nodes(context)
    if is_committed:
        await release_reservations(context, fence, nodes)
    else:
        await _call_nodes(context, nodes, DISCARD_ATTEMPT, lambda _: fence)
