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

_USAGE_TIMEOUT_SECONDS = 1.5
# A relay answers before its caller gives up, even if one of its own nodes is silent.
_RELAY_TIMEOUT_SHARE = 0.8
# Larger clusters are asked through relays, which bounds the connections of each node.
_MAX_FAN_OUT = 32


async def collect_status(context: ControlContext) -> ClusterStatus:
    await context.membership.refresh()
    members = context.membership.list_members()
    addresses = [member.address for member in members if member.is_alive]
    usage, pins = await asyncio.gather(
        _collect_usage(context, addresses, _USAGE_TIMEOUT_SECONDS),
        context.catalog.list_prefix(PIN_PREFIX, keys_only=True),
    )
    missing_bytes = {node: node_usage.missing_bytes for node, node_usage in usage.items()}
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
    missing_bytes, local_usage, usage = await asyncio.gather(
        get_missing_bytes(context),
        fetch_worker_usage(context, request.timeout),
        _collect_usage(context, request.relayed, request.timeout),
    )
    if local_usage is not None:
        usage[context.config.node] = replace(local_usage, missing_bytes=missing_bytes)
    return UsageReport(usage)


async def fetch_worker_usage(context: ControlContext, timeout: float) -> NodeUsage | None:
    """Return this node's memory usage, or None if its worker does not answer."""
    address = context.config.address
    try:
        return await context.rpc.call_data(address, GET_WORKER_USAGE, Empty(), timeout=timeout)
    except DataUnavailableError:
        return None


async def _collect_usage(
    context: ControlContext, addresses: Sequence[NodeAddress], timeout: float
) -> dict[int, NodeUsage]:
    groups = [addresses[start::_MAX_FAN_OUT] for start in range(min(len(addresses), _MAX_FAN_OUT))]
    reports = await asyncio.gather(*(_collect_group(context, group, timeout) for group in groups))
    return {node: usage for report in reports for node, usage in report.items()}


async def _collect_group(
    context: ControlContext, group: Sequence[NodeAddress], timeout: float
) -> dict[int, NodeUsage]:
    relay, *relayed = group
    deadline = time.monotonic() + timeout
    request = UsageRequest(context.membership.revision, relayed, timeout * _RELAY_TIMEOUT_SHARE)

    async def call_relay() -> dict[int, NodeUsage]:
        try:
            report = await context.rpc.call_control(relay, COLLECT_USAGE, request, timeout=timeout)
        except DataUnavailableError:
            return {}
        return report.nodes

    relay_call = context.start_task(call_relay())
    await asyncio.wait([relay_call], timeout=timeout / 2)
    if relay_call.done() and relay_call.result():
        return relay_call.result()
    # A silent relay must not make its whole group look dead.
    usage = await _collect_usage(context, relayed, max(deadline - time.monotonic(), timeout / 4))
    return usage | await relay_call
