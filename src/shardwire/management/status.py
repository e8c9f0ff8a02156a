"""The cluster status, collected from the nodes on demand so that it is never stale."""

import asyncio
import time
from collections.abc import Sequence

from msgspec.structs import asdict, replace

from shardwire.arrays.pins import PIN_PREFIX
from shardwire.cluster.messages import (
    COLLECT_USAGE,
    GET_WORKER_USAGE,
    ClusterStatus,
    NodeStatus,
    NodeUsage,
    UsageReport,
    UsageRequest,
)
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.collection import get_missing_bytes
from shardwire.maintenance.repair import measure_under_replicated_bytes
from shardwire.model import NodeAddress
from shardwire.rpc.endpoint import Empty

_CALL_TIMEOUT_SECONDS = 10.0
# A node counts as silent only if it is also much slower than the nodes that did answer.
# A fixed timeout would report every node of an overloaded cluster as dead.
_STRAGGLER_FACTOR = 2
_MIN_WAIT_SECONDS = 0.7
_MIN_RELAY_WAIT_SECONDS = 0.3
# Larger clusters are asked through relays, which bounds the connections of each node.
_MAX_FAN_OUT = 32

_Usage = dict[int, NodeUsage]


async def collect_status(context: ControlContext) -> ClusterStatus:
    await context.membership.refresh()
    members = context.membership.list_members()
    addresses = [member.address for member in members if member.is_alive]
    usage, pins = await asyncio.gather(
        _collect_usage(context, addresses),
        context.catalog.list_prefix(PIN_PREFIX, keys_only=True),
    )
    # A node that has not checked its store may have restarted empty, so it counts as absent.
    missing_bytes = {
        node: node_usage.missing_bytes
        for node, node_usage in usage.items()
        if node_usage.missing_bytes is not None
    }
    nodes = [
        NodeStatus(
            node=member.node,
            address=member.address,
            failure_domain=member.failure_domain,
            is_alive=member.node in usage,
            is_draining=member.is_draining,
            **asdict(usage.get(member.node, NodeUsage())),
        )
        for member in members
    ]
    return ClusterStatus(
        cluster=context.config.cluster,
        nodes=nodes,
        pin_count=len(pins),
        under_replicated_bytes=await measure_under_replicated_bytes(context, missing_bytes),
    )


async def report_usage(context: ControlContext, request: UsageRequest) -> UsageReport:
    if context.membership.revision < request.membership_revision:
        await context.membership.refresh()

    async def fetch_local_usage() -> _Usage:
        missing_bytes, usage = await asyncio.gather(
            get_missing_bytes(context), fetch_worker_usage(context, _CALL_TIMEOUT_SECONDS)
        )
        return {context.config.node: replace(usage, missing_bytes=missing_bytes)} if usage else {}

    calls = [context.start_task(fetch_local_usage()), *_start_calls(context, request.relayed)]
    return UsageReport(await _wait_for_calls(calls, _MIN_RELAY_WAIT_SECONDS))


async def fetch_worker_usage(context: ControlContext, timeout: float) -> NodeUsage | None:
    """Return this node's memory usage, or None if its worker does not answer."""
    address = context.config.address
    try:
        return await context.rpc.call_data(address, GET_WORKER_USAGE, Empty(), timeout=timeout)
    except DataUnavailableError:
        return None


async def _collect_usage(context: ControlContext, addresses: Sequence[NodeAddress]) -> _Usage:
    # This node is asked directly, so that one answer arrives even if all relays are silent.
    others = [address for address in addresses if address.node != context.config.node]
    calls = _start_calls(context, [context.config.address]) + _start_calls(context, others)
    usage = await _wait_for_calls(calls, _MIN_WAIT_SECONDS)
    # A silent relay must not make its whole group look dead.
    for address in others:
        if address.node not in usage:
            calls += _start_calls(context, [address])
    return await _wait_for_calls(calls, _MIN_WAIT_SECONDS)


def _start_calls(
    context: ControlContext, addresses: Sequence[NodeAddress]
) -> list[asyncio.Task[_Usage]]:
    async def call_relay(relay: NodeAddress, *relayed: NodeAddress) -> _Usage:
        request = UsageRequest(context.membership.revision, list(relayed))
        try:
            report = await context.rpc.call_control(
                relay, COLLECT_USAGE, request, timeout=_CALL_TIMEOUT_SECONDS
            )
        except DataUnavailableError:
            return {}
        return report.nodes

    return [
        context.start_task(call_relay(*addresses[start::_MAX_FAN_OUT]))
        for start in range(min(len(addresses), _MAX_FAN_OUT))
    ]


async def _wait_for_calls(calls: Sequence[asyncio.Task[_Usage]], min_seconds: float) -> _Usage:
    """Merge the results so far. Stragglers keep running, which preserves their connections."""
    start_time = time.monotonic()
    pending = set(calls)
    timeout = None
    while pending:
        finished, pending = await asyncio.wait(
            pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
        )
        if not finished:
            break
        elapsed = time.monotonic() - start_time
        timeout = max(min_seconds, _STRAGGLER_FACTOR * elapsed) - elapsed
    return {node: usage for call in calls if call.done() for node, usage in call.result().items()}
