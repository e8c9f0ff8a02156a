"""Finds where an array's partitions are. Repair and rebalancing move them from their owners."""

import asyncio
from collections import Counter
from contextlib import suppress

from shardwire.arrays.ordering import get_colocation_id
from shardwire.arrays.records import load_array
from shardwire.catalog.version_index import PARTITIONED
from shardwire.cluster.placement import choose_partition_node, is_writable
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.context import ControlContext, WorkerContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.jobs import Lease, run_job
from shardwire.maintenance.snapshot import get_snapshot_reader
from shardwire.manifest.storage import load_manifest
from shardwire.model.metadata import Shard, Version
from shardwire.transfer.reuse.search import decode_pull
from shardwire.transfer.shuffle.messages import (
    LOCATE_PARTITIONS,
    Partitioning,
    PartitionNodes,
    PartitionShards,
)

_THREAD_COUNT = 16
# A pull must be accepted even while a holder of the manifests is silent.
_TIMEOUT_SECONDS = 1.5


async def is_base_renamed_or_dropped(context: ControlContext, version: Version, name: str) -> bool:
    """Return whether a refresh of `version` keeps its group, and ignores colocate_with=`name`."""
    if (base := (await load_array(context.catalog, name)).version) is None:
        return True
    if (colocation_id := version.ordering.colocation_id) in ("", get_colocation_id(base)):
        return False
    # `name` was replaced, or reused after a rename. A rename leaves the base in the group.
    snapshot = await get_snapshot_reader(context.catalog, frozenset([PARTITIONED])).read_snapshot()
    pulls = (
        decode_pull(record.version)
        for key, record in snapshot.records.items()
        if key not in snapshot.retired_keys
        and record.version.ordering.colocation_id == colocation_id
    )
    # A refresh of the renamed base records its new name, so the group's first array counts too.
    return any(not pull or not pull.spec.colocate_with or pull.spec.name == name for pull in pulls)


async def fetch_partitioning(context: ControlContext, version: Version) -> Partitioning:
    """Return the partitioning of a pull that is colocated with `version`."""
    groups = tuple(version.shards[indices] for indices in version.list_published_shards())
    members = context.membership.list_members()
    dead_nodes = {m.node for m in members if not m.is_alive and not m.is_draining}
    absent_owners = {
        index: shard.node
        for index, (shard, *_) in enumerate(groups)
        # Repair has replaced its copies, so it is not just restarting.
        if shard.node in dead_nodes and (shard.copy_count > version.replicas or shard.lacks_owner)
    }
    nodes = list(await _fetch_nodes(context, version, groups))
    if live_nodes := [member.node for member in members if is_writable(member)]:
        for index in absent_owners:
            nodes[index] = (choose_partition_node(index, live_nodes, nodes[index]),)
    colocation_id = get_colocation_id(version)
    return Partitioning(len(nodes), tuple(nodes), False, colocation_id, absent_owners)


async def _fetch_nodes(
    context: ControlContext, version: Version, groups: tuple[tuple[Shard, ...], ...]
) -> PartitionNodes:
    with suppress(DataUnavailableError, TimeoutError):
        async with asyncio.timeout(_TIMEOUT_SECONDS * context.config.poll_interval_scale):
            request = PartitionShards(groups, version.replicas, bool(version.pending_transfer))
            return await run_job(context, [context.config.node], LOCATE_PARTITIONS, request)
    return tuple((shards[0].node,) for shards in groups)


def locate_partitions(
    context: WorkerContext, request: PartitionShards, lease: Lease
) -> PartitionNodes:
    def rank_nodes(shards: tuple[Shard, ...]) -> tuple[int, ...]:
        """Rank as `list_partitions` does: by rows, and the owner first among equals."""
        lease.require_valid()
        row_counts = Counter({shards[0].node: 0})
        for extent in (extent for shard in shards for extent in load_manifest(context, shard)):
            row_counts.update(dict.fromkeys(extent.holders, extent.row_count))
        owner = shards[0].node
        if request.is_replicating and context.directory.is_alive(owner):
            # Other nodes may have built a slow owner's partition, which it is still copying.
            row_counts[owner] = sum(shard.row_count for shard in shards)
        return tuple(node for node, _ in row_counts.most_common(request.node_count))

    with ThreadPool(_THREAD_COUNT, "locate") as pool:
        return tuple(pool.map(rank_nodes, request.groups))
