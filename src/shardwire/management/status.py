"""The cluster status, collected from the nodes on demand so that it is never stale.

Each worker is asked by the same relay whichever node takes the request, so a large cluster's status
needs few new connections.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import asdict

from shardwire.arrays.tags import get_tag_name
from shardwire.cluster.domains import map_domains
from shardwire.cluster.messages import (
    COLLECT_USAGE,
    GET_WORKER_USAGE,
    REFRESH_NODE,
    ClusterStatus,
    NodeStatus,
    NodeUsage,
    RefreshRequest,
    UsageReport,
    UsageRequest,
    WorkerReport,
)
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.collection import get_collection_loop
from shardwire.maintenance.key_copies import list_deficient_keys
from shardwire.maintenance.losses.control import find_current_losses
from shardwire.maintenance.losses.messages import Losses, count_rows
from shardwire.maintenance.messages import MANIFEST_BYTES
from shardwire.maintenance.repair import measure_under_replicated_bytes
from shardwire.maintenance.snapshot import get_snapshot_reader, list_groups
from shardwire.model import NodeAddress
from shardwire.rpc.endpoint import Empty

_CALL_TIMEOUT_SECONDS = 10.0
# A node counts as silent only if it is also much slower than the nodes that did answer.
# A fixed timeout would report every node of an overloaded cluster as dead.
_STRAGGLER_FACTOR = 2
_MIN_WAIT_SECONDS = 0.7
_MIN_RELAY_WAIT_SECONDS = 0.3
_NODES_PER_RELAY = 12
_MAX_RELAY_COUNT = 32

_Usage = dict[int, NodeUsage]


async def collect_status(context: ControlContext) -> ClusterStatus:
    return (await collect_status_and_losses(context))[0]


async def collect_status_and_losses(
    context: ControlContext,
) -> tuple[ClusterStatus, dict[str, Losses]]:
    membership = context.membership
    revision = membership.revision
    _, snapshot, usage = await asyncio.gather(
        membership.refresh(),
        get_snapshot_reader(context.catalog, list_groups(())).read_snapshot(),
        collect_usage(context),
    )
    members = membership.list_members()
    if membership.revision != revision:
        usage = await collect_usage(context)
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
    silent_nodes = {member.node for member in members} - usage.keys()
    suspect_nodes = {m.node for m in members if missing_bytes.get(m.node) != 0 or not m.is_alive}
    if suspect_nodes:
        groups = list_groups(suspect_nodes)
        snapshot = await get_snapshot_reader(context.catalog, groups).read_snapshot()
    losses, key_digests = await asyncio.gather(
        find_current_losses(context, snapshot, silent_nodes),
        list_deficient_keys(context, snapshot, [member.node for member in members], silent_nodes),
    )
    shard_bytes = measure_under_replicated_bytes(snapshot, missing_bytes, map_domains(members))
    status = ClusterStatus(
        cluster=context.config.cluster,
        nodes=nodes,
        pin_count=sum(not get_tag_name(pin) for pins in snapshot.pins.values() for pin in pins),
        under_replicated_bytes=shard_bytes + MANIFEST_BYTES * len(key_digests),
        lost_row_count=sum(count_rows(item.lost_ranges) for item in losses.values()),
        unavailable_row_count=sum(count_rows(item.unavailable_ranges) for item in losses.values()),
    )
    return status, losses


async def report_usage(context: ControlContext, request: UsageRequest) -> UsageReport:
    calls = _start_worker_calls(context, request)
    return UsageReport(await _wait_for_calls(calls, _MIN_RELAY_WAIT_SECONDS))


async def refresh_node(context: ControlContext, request: RefreshRequest) -> Empty:
    await context.membership.refresh()
    if request.checks_store:
        await get_collection_loop(context).wait_for_pass()
    return Empty()


async def fetch_worker_report(
    context: ControlContext, address: NodeAddress, timeout: float = _CALL_TIMEOUT_SECONDS
) -> WorkerReport:
    return await context.rpc.call_data(address, GET_WORKER_USAGE, Empty(), timeout=timeout)


async def collect_usage(context: ControlContext) -> _Usage:
    view_revision = context.membership.get_view_revision()
    members = context.membership.list_members()
    relay_count = min(math.ceil(len(members) / _NODES_PER_RELAY), _MAX_RELAY_COUNT)
    addresses = [member.address for member in members if member.is_alive]
    groups = defaultdict(list)
    for address in addresses:
        groups[address.node % relay_count].append(address)

    async def call_relay(group: list[NodeAddress]) -> _Usage:
        request = UsageRequest(view_revision, group)
        try:
            report = await context.rpc.call_control(
                group[0], COLLECT_USAGE, request, timeout=_CALL_TIMEOUT_SECONDS
            )
        except DataUnavailableError:
            return {}
        return report.nodes

    calls = [context.start_task(call_relay(group)) for group in groups.values()]
    # This node is asked directly, so that one answer arrives even if all relays are silent.
    calls += _start_worker_calls(context, UsageRequest(view_revision, [context.config.address]))
    usage = await _wait_for_calls(calls, _MIN_WAIT_SECONDS)
    # A silent relay must not make its whole group look dead.
    if silent := [address for address in addresses if address.node not in usage]:
        calls += _start_worker_calls(context, UsageRequest(view_revision, silent))
        usage = await _wait_for_calls(calls, _MIN_WAIT_SECONDS)
    return usage


def _start_worker_calls(
    context: ControlContext, request: UsageRequest
) -> list[asyncio.Task[_Usage]]:
    async def fetch_usage(address: NodeAddress) -> _Usage:
        try:
            report = await fetch_worker_report(context, address)
        except DataUnavailableError:
            return {}
        refresh = RefreshRequest(checks_store=report.usage.missing_bytes is None)
        if refresh.checks_store or report.view_revision < request.view_revision:
            with suppress(DataUnavailableError):
                await context.rpc.call_control(
                    address, REFRESH_NODE, refresh, timeout=_CALL_TIMEOUT_SECONDS
                )
                report = await fetch_worker_report(context, address)
        return {address.node: report.usage}

    return [context.start_task(fetch_usage(address)) for address in request.addresses]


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
