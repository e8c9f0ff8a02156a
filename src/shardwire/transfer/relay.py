"""Sends a call to a source node through another node of this cluster, around a lost link."""

import asyncio
import random
import time
from collections.abc import Awaitable
from functools import partial
from typing import Any, NamedTuple, cast

from msgspec import defstruct

from shardwire.cluster.members import MemberView
from shardwire.cluster.tasks import discard_task
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Access, Caller, Endpoint, Request, Response
from shardwire.scan.key_messages import RELEASE_KEYS, STAGE_KEYS
from shardwire.scan.locating_messages import LOCATE_SPANS
from shardwire.scan.messages import COUNT_SHARD
from shardwire.scan.sampling import SAMPLE_SHARD
from shardwire.transfer.messages import LIST_QUEUE, PIN_SNAPSHOT, UNPIN_SNAPSHOT

# A direct call that succeeds within this time is not duplicated.
_RELAY_DELAY_SECONDS = 0.3
# Bounds what many pulls from an unreachable source cost the other nodes.
_RELAY_RETRY_SECONDS = 0.1
# By source cluster.
_next_relay_times: dict[str, float] = {}


class RelayContext(NamedTuple):
    """The part of a control process or a worker that calls a source."""

    rpc: AsyncClient
    members: MemberView
    node: int


def get_relay_context(context: ControlContext) -> RelayContext:
    return RelayContext(context.rpc, context.membership, context.config.node)


def _build_relay_endpoint(endpoint: Endpoint[Any, Any]) -> Endpoint[Any, Any]:
    fields = [("address", NodeAddress), ("request", endpoint.request_type), ("timeout", float)]
    request_type = defstruct("RelayRequest", fields, frozen=True)
    return Endpoint(f"relay_{endpoint.name}", request_type, endpoint.response_type, Access.NODE)


RELAY_COUNT_SHARD = _build_relay_endpoint(COUNT_SHARD)
RELAY_SAMPLE_SHARD = _build_relay_endpoint(SAMPLE_SHARD)
RELAY_LOCATE_SPANS = _build_relay_endpoint(LOCATE_SPANS)
RELAY_PIN_SNAPSHOT = _build_relay_endpoint(PIN_SNAPSHOT)
RELAY_UNPIN_SNAPSHOT = _build_relay_endpoint(UNPIN_SNAPSHOT)
RELAY_LIST_QUEUE = _build_relay_endpoint(LIST_QUEUE)
RELAY_STAGE_KEYS = _build_relay_endpoint(STAGE_KEYS)
RELAY_RELEASE_KEYS = _build_relay_endpoint(RELEASE_KEYS)
# All are idempotent, because the direct and the relayed call can both arrive.
_RELAY_ENDPOINTS: dict[Endpoint[Any, Any], Endpoint[Any, Any]] = {
    COUNT_SHARD: RELAY_COUNT_SHARD,
    SAMPLE_SHARD: RELAY_SAMPLE_SHARD,
    LOCATE_SPANS: RELAY_LOCATE_SPANS,
    PIN_SNAPSHOT: RELAY_PIN_SNAPSHOT,
    UNPIN_SNAPSHOT: RELAY_UNPIN_SNAPSHOT,
    LIST_QUEUE: RELAY_LIST_QUEUE,
    STAGE_KEYS: RELAY_STAGE_KEYS,
    RELEASE_KEYS: RELAY_RELEASE_KEYS,
}


def _call_directly(
    rpc: AsyncClient,
    address: NodeAddress,
    endpoint: Endpoint[Request, Response],
    request: Request,
    timeout: float,
    **options: Any,
) -> Awaitable[Response]:
    if endpoint.name in (COUNT_SHARD.name, SAMPLE_SHARD.name, LOCATE_SPANS.name):
        return rpc.call_data(address, endpoint, request, timeout=timeout, **options)
    return rpc.call_control(address, endpoint, request, timeout=timeout)


async def call_source(
    context: RelayContext,
    address: NodeAddress,
    endpoint: Endpoint[Request, Response],
    request: Request,
    timeout: float,
    may_relay: bool,
    **options: Any,
) -> tuple[Response, bool]:
    """Return the first response and whether it was relayed, or raise the direct call's error.

    `options` are those of AsyncClient.call_data.
    """
    call = _call_directly(context.rpc, address, endpoint, request, timeout, **options)
    may_relay &= time.monotonic() >= _next_relay_times.get(address.cluster, 0.0)
    members = context.members.list_members() if may_relay else []
    relays = [m.address for m in members if m.is_alive and m.node != context.node]
    if not relays or (relay_endpoint := _RELAY_ENDPOINTS.get(endpoint)) is None:
        return await call, False
    direct = asyncio.ensure_future(call)

    async def relay_call() -> Response:
        await asyncio.wait([direct], timeout=_RELAY_DELAY_SECONDS)
        if direct.done() and not isinstance(direct.exception(), NodeUnreachableError):
            return direct.result()
        message = relay_endpoint.request_type(address, request, timeout)
        relay = random.choice(relays)
        return cast(
            Response,
            await context.rpc.call_control(
                relay, relay_endpoint, message, timeout=timeout - _RELAY_DELAY_SECONDS
            ),
        )

    relayed = asyncio.ensure_future(relay_call())
    try:
        await asyncio.wait([direct, relayed], return_when=asyncio.FIRST_COMPLETED)
        if not direct.done() or isinstance(direct.exception(), NodeUnreachableError):
            try:
                return await relayed, True
            except DataUnavailableError:
                _next_relay_times[address.cluster] = time.monotonic() + _RELAY_RETRY_SECONDS
        return await direct, False
    finally:
        discard_task(relayed)
        discard_task(direct)


def register_relay(context: ControlContext) -> None:
    async def relay_call(endpoint: Endpoint[Any, Any], message: Any, caller: Caller) -> Any:
        arguments = (message.address, endpoint, message.request, message.timeout)
        return await _call_directly(context.rpc, *arguments)

    for endpoint, relay_endpoint in _RELAY_ENDPOINTS.items():
        context.server.register(relay_endpoint, partial(relay_call, endpoint))
