"""Calls to many workers at once.

A call to more than MAX_DIRECT_NODE_COUNT nodes goes through relays, so that no node sends more than
about the square root of their number, or connects to all others. Node IDs fall into fixed groups,
and a caller always uses the same relay of each.

Relays change no outcome. A request that gets no reply through its relay is sent again directly, so
it must be safe to repeat. Silence is judged as in cluster/silence.py, at both levels.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from math import isqrt
from typing import Any, TypeVar

from msgspec import Raw, Struct, msgpack

from shardwire.cluster.calls import PeerCaller
from shardwire.cluster.silence import TICK_SECONDS, SilenceMonitor
from shardwire.cluster.tasks import discard_task, run_until_first
from shardwire.errors import NodeUnreachableError, ShardwireError
from shardwire.rpc.endpoint import Access, Endpoint, Request, Response
from shardwire.rpc.protocol import ErrorMessage, decode_msgpack, describe_error

Result = TypeVar("Result")

MAX_DIRECT_NODE_COUNT = 32
# A node may have been suspect before the call, and have recovered.
_MIN_WAIT_SECONDS = 0.7
# In an overload, all nodes are slow to answer probes too.
_STRAGGLER_FACTOR = 2


class RelayedCall(Struct, frozen=True, array_like=True):
    node: int
    endpoint_name: str
    request: Raw


class RelayRequest(Struct, frozen=True):
    calls: list[RelayedCall]


class RelayResponse(Struct, frozen=True):
    # By index in `calls`. A call that is in neither got no reply.
    responses: dict[int, Raw]
    errors: dict[int, ErrorMessage]


RELAY_CALLS = Endpoint("cluster.relay_calls", RelayRequest, RelayResponse, Access.NODE)


async def relay_calls(peers: PeerCaller, request: RelayRequest) -> RelayResponse:
    responses, errors = dict[int, Raw](), dict[int, ErrorMessage]()

    async def call_node(index: int, call: RelayedCall) -> None:
        endpoint = Endpoint(call.endpoint_name, Raw, Raw, Access.NODE)
        try:
            responses[index] = await peers.call_node(call.node, endpoint, call.request)
        except NodeUnreachableError:
            pass
        except ShardwireError as error:
            errors[index] = describe_error(call.endpoint_name, error)

    tasks = {
        asyncio.create_task(call_node(*each)): each[1].node for each in enumerate(request.calls)
    }
    try:
        pending = set(tasks)
        while pending := (await asyncio.wait(pending, timeout=TICK_SECONDS))[1]:
            if all(peers.is_suspect(tasks[task]) for task in pending):
                break
    finally:
        for task in tasks:
            discard_task(task)
    return RelayResponse(responses, errors)


@dataclass(eq=False)
class _Batch:
    """The calls that go through one relay."""

    calls: list["_Call"] = field(default_factory=list)
    task: asyncio.Task[RelayResponse | None] | None = None
    waiter_count: int = 0


@dataclass(eq=False)
class _Call:
    node: int
    endpoint: Endpoint[Any, Any]
    request: object
    batch: _Batch | None = None
    index: int = 0


class FanOut:
    """Relays the calls that start in the same iteration of the event loop, if they are many."""

    def __init__(self, peers: PeerCaller) -> None:
        self._peers = peers
        self._starting: list[_Call] = []

    async def call_node(
        self, node: int, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        """Like PeerCaller.call_node."""
        if not self._starting:
            asyncio.get_running_loop().call_soon(self._assign_relays)
        self._starting.append(call := _Call(node, endpoint, request))
        await asyncio.sleep(0)
        if (batch := call.batch) and (reply := await self._wait_for_relay(batch)):
            if call.index in reply.responses:
                return decode_msgpack(reply.responses[call.index], endpoint.response_type)
            if call.index in reply.errors:
                raise reply.errors[call.index].to_exception()
            self._peers.add_suspect(node)
        return await self._peers.call_node(node, endpoint, request)

    def _assign_relays(self) -> None:
        calls, self._starting = self._starting, []
        if len(calls) <= MAX_DIRECT_NODE_COUNT:
            return
        calls = [call for call in calls if not self._peers.is_suspect(call.node)]
        if len(nodes := {call.node for call in calls}) <= MAX_DIRECT_NODE_COUNT:
            return
        # A power of two, so that the groups rarely depend on which nodes a call needs.
        group_size = 1 << isqrt(len(nodes)).bit_length()
        ranks = {node: rank for rank, node in enumerate(self._peers.list_nodes())}
        batches = defaultdict[int, _Batch](_Batch)
        for call in calls:
            call.batch = batches[ranks.get(call.node, 0) // group_size]
            call.index = len(call.batch.calls)
            call.batch.calls.append(call)

    async def _wait_for_relay(self, batch: _Batch) -> RelayResponse | None:
        batch.task = batch.task or asyncio.create_task(self._call_relay(batch.calls))
        batch.waiter_count += 1
        try:
            await asyncio.wait([batch.task])
            return batch.task.result()
        finally:
            batch.waiter_count -= 1
            if not batch.waiter_count:
                discard_task(batch.task)

    async def _call_relay(self, calls: list[_Call]) -> RelayResponse | None:
        nodes = sorted({call.node for call in calls})
        own_node = self._peers.own_node
        relay = own_node if own_node in nodes else nodes[own_node % len(nodes)]
        request = RelayRequest(
            [RelayedCall(c.node, c.endpoint.name, Raw(msgpack.encode(c.request))) for c in calls]
        )
        with suppress(ShardwireError):
            return await run_until_first(
                self._peers.call_node(relay, RELAY_CALLS, request),
                self._peers.raise_on_suspicion([relay]),
            )
        return None


async def collect_answers(
    peers: SilenceMonitor, calls: Mapping[int, Awaitable[Result]]
) -> dict[int, Result]:
    """Return the results by node, without the silent nodes. A slow node is awaited."""
    tasks = {asyncio.ensure_future(call): node for node, call in calls.items()}
    start_time, pending, wait_seconds = time.monotonic(), set(tasks), _MIN_WAIT_SECONDS
    try:
        while pending:
            finished, pending = await asyncio.wait(pending, timeout=TICK_SECONDS)
            seconds = time.monotonic() - start_time
            if finished:
                wait_seconds = max(wait_seconds, _STRAGGLER_FACTOR * seconds)
            if seconds >= wait_seconds and all(peers.is_suspect(tasks[task]) for task in pending):
                break
        return {node: task.result() for task, node in tasks.items() if task not in pending}
    finally:
        for task in tasks:
            discard_task(task)
