"""The cluster status, collected from the nodes on demand so that it is never stale."""

import asyncio
from contextlib import suppress

from msgspec.structs import asdict

from shardwire.arrays.tags import get_tag_name
from shardwire.backup.deficits import list_deficient_arrays
from shardwire.cluster.calls import get_peer_caller
from shardwire.cluster.domains import map_domains
from shardwire.cluster.fan_out import collect_answers
from shardwire.cluster.messages import (
    COLLECT_USAGE,
    GET_WORKER_USAGE,
    ClusterStatus,
    NodeStatus,
    NodeUsage,
    RefreshRequest,
    UsageRequest,
    WorkerReport,
)
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.collection import get_collection_loop
from shardwire.maintenance.jobs import get_fan_out
from shardwire.maintenance.key_copies import list_deficient_keys
from shardwire.maintenance.losses.control import LossCounts, count_losses
from shardwire.maintenance.messages import MANIFEST_BYTES
from shardwire.maintenance.repair import measure_under_replicated_bytes
from shardwire.maintenance.snapshot import get_snapshot_reader, list_groups
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Empty

_CALL_TIMEOUT_SECONDS = 10.0


async def collect_status(context: ControlContext) -> ClusterStatus:
    return (await collect_status_and_losses(context))[0]


async def collect_status_and_losses(
    context: ControlContext,
) -> tuple[ClusterStatus, dict[str, LossCounts]]:
    membership = context.membership
    revision = membership.revision
    _, snapshot, reports = await asyncio.gather(
        membership.refresh(),
        get_snapshot_reader(context.catalog, list_groups(())).read_snapshot(),
        _collect_reports(context),
    )
    members = membership.list_members()
    if membership.revision != revision:
        reports = await _collect_reports(context)
    usage = {node: report.usage for node, report in reports.items()}
    # A node that has not checked its store may have restarted empty, so it counts as absent.
    missing_bytes = {
        node: node_usage.missing_bytes
        for node, node_usage in usage.items()
        if node_usage.missing_bytes is not None
    }
    # One with a large store has not, and says itself how much it has yet to check.
    checking_bytes = {n: r.usage.used_bytes for n, r in reports.items() if r.is_checking_store}
    missing_bytes |= checking_bytes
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
    if suspect_nodes := suspect_nodes - checking_bytes.keys():
        groups = list_groups(suspect_nodes)
        snapshot = await get_snapshot_reader(context.catalog, groups).read_snapshot()
    losses, key_digests, backup_names = await asyncio.gather(
        count_losses(context, snapshot, silent_nodes),
        list_deficient_keys(context, snapshot, [member.node for member in members], silent_nodes),
        list_deficient_arrays(context, members),
    )
    shard_bytes = measure_under_replicated_bytes(snapshot, missing_bytes, map_domains(members))
    unsized_count = len(key_digests) + len(backup_names)
    unsized_count += sum(member.lacks_backup_files for member in members)
    status = ClusterStatus(
        cluster=context.config.cluster,
        nodes=nodes,
        pin_count=sum(not get_tag_name(pin) for pins in snapshot.pins.values() for pin in pins),
        under_replicated_bytes=shard_bytes + MANIFEST_BYTES * unsized_count,
        lost_row_count=sum(item.lost_row_count for item in losses.values()),
        unavailable_row_count=sum(item.unavailable_row_count for item in losses.values()),
    )
    return status, losses


async def refresh_node(context: ControlContext, request: RefreshRequest) -> Empty:
    await context.membership.refresh()
    if request.checks_store:
        await get_collection_loop(context).wait_for_pass(request.collected_revision)
    return Empty()


async def fetch_worker_report(
    context: ControlContext, address: NodeAddress, timeout: float = _CALL_TIMEOUT_SECONDS
) -> WorkerReport:
    return await context.rpc.call_data(address, GET_WORKER_USAGE, Empty(), timeout=timeout)


async def collect_usage(context: ControlContext) -> dict[int, NodeUsage]:
    return {node: report.usage for node, report in (await _collect_reports(context)).items()}


async def _collect_reports(context: ControlContext) -> dict[int, WorkerReport]:
    membership = context.membership
    request = UsageRequest(membership.get_view_revision())

    async def fetch_report(node: int) -> WorkerReport | None:
        with suppress(DataUnavailableError):
            return await get_fan_out(context).call_node(node, COLLECT_USAGE, request)
        return None

    nodes = {context.config.node, *(m.node for m in membership.list_members() if m.is_alive)}
    calls = {node: fetch_report(node) for node in nodes}
    reports = await collect_answers(get_peer_caller(context), calls)
    return {node: report for node, report in reports.items() if report is not None}
