"""Gives a restore other holders where the saved ones would fill the nodes unevenly.

The cluster may have been rebalanced since the backup, and then filled with other arrays.
"""

import random
from bisect import bisect
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from shardwire.backup import messages
from shardwire.backup.inventory import BackupLocation, collect_inventory, read_record
from shardwire.backup.messages import HolderMoves
from shardwire.cluster.calls import get_peer_caller
from shardwire.cluster.domains import Domains, map_domains
from shardwire.cluster.messages import GET_WORKER_USAGE
from shardwire.cluster.placement import DEFAULT_REPLICAS
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.jobs import run_job
from shardwire.maintenance.repair import MAX_CONCURRENT_SHARDS
from shardwire.maintenance.repair_planning import MAX_EXCESS_UTILIZATION
from shardwire.maintenance.snapshot import get_snapshot_reader, list_groups
from shardwire.model.metadata import Extent, Shard
from shardwire.rpc.endpoint import Empty


def list_runners(owner: int, nodes: Sequence[int]) -> list[int]:
    """Return the node that restores a shard of `owner`, and another in case it is unreachable."""
    index = nodes.index(owner) if owner in nodes else owner % len(nodes)
    return list(dict.fromkeys([nodes[index], nodes[index - 1]]))


async def plan_holder_moves(
    context: ControlContext,
    array: str,
    attempt_id: str,
    shards: Sequence[Shard],
    nodes: Sequence[int],
    replicas: int,
) -> HolderMoves:
    """Project the memory use of `nodes` if the saved `shards` kept their holders."""
    saved_bytes = Counter[int]()
    loads: dict[int, tuple[int, int]] = {}
    members = [member for member in context.membership.list_members() if not member.is_draining]

    async def measure_shard(shard: Shard) -> None:
        runners = list_runners(shard.node, nodes)
        job = messages.MeasureShardRequest(array, attempt_id, shard)
        saved_bytes.update(await run_job(context, runners, messages.MEASURE_SHARD, job))

    async def fetch_load(node: int) -> None:
        with suppress(DataUnavailableError):
            response = await get_peer_caller(context).call_node(node, GET_WORKER_USAGE, Empty())
            usage = response.usage
            loads[node] = usage.used_bytes + usage.reserved_bytes, usage.budget_bytes

    await map_concurrently(measure_shard, [s for s in shards if s.row_count], MAX_CONCURRENT_SHARDS)
    await map_concurrently(fetch_load, nodes, MAX_CONCURRENT_SHARDS)
    # The catalog still lists the arrays that a power loss has left to be restored. The large
    # ones are on every node.
    snapshot = await get_snapshot_reader(context.catalog, list_groups(nodes[:1])).read_snapshot()
    records = snapshot.records.values()
    max_replicas = max([DEFAULT_REPLICAS, *(record.version.replicas for record in records)])
    # Just after a power loss, a node may not have returned yet. Its budget is unknown.
    mean_budget = sum(budget_bytes for _, budget_bytes in loads.values()) // max(1, len(loads))
    all_loads = {member.node: loads.get(member.node, (0, mean_budget)) for member in members}
    domains = map_domains(members)
    compute_targets = partial(compute_target_bytes, saved_bytes, all_loads, domains, replicas)
    if compute_targets(max_replicas) != compute_targets(len(domains)):
        # A new catalog lists no arrays.
        max_replicas = max([max_replicas, *await _list_saved_replicas(context)])
    target_bytes = compute_targets(max_replicas)
    if target_bytes is not None and target_bytes.keys() != loads.keys():
        return HolderMoves()
    return compute_holder_moves(saved_bytes, loads, target_bytes)


async def _list_saved_replicas(context: ControlContext) -> list[int]:
    """Return the `replicas` of each array's newest readable backup."""
    inventory, counts = await collect_inventory(context, None), []
    newest = {each.backup.name: each for each in inventory.locations if not each.backup.error}

    async def read_replicas(location: BackupLocation) -> None:
        with suppress(DataUnavailableError):
            counts.append((await read_record(context, location)).version.replicas)

    await map_concurrently(read_replicas, newest.values(), MAX_CONCURRENT_SHARDS)
    return counts


def compute_target_bytes(
    saved_bytes: Counter[int],
    loads: Mapping[int, tuple[int, int]],
    domains: Domains,
    replicas: int,
    max_replicas: int,
) -> dict[int, float] | None:
    """Return each node's memory use, or None if equal utilization leaves room for any array.

    An array with `max_replicas` can put only one copy in each failure domain. If a domain's share
    of the budget is larger than that, equal free bytes in the domains leave it the most room.
    """
    used, budgets = Counter[str](), Counter[str]()
    for node, (used_bytes, budget_bytes) in loads.items():
        used[domains[node]] += used_bytes
        budgets[domains[node]] += budget_bytes
    max_replicas = min(max_replicas, len(budgets))
    if replicas >= max_replicas or max(budgets.values()) * max_replicas <= budgets.total():
        return None
    total_bytes = sum(saved_bytes[node] for node in loads)

    def count_added_bytes(domain: str, free_bytes: int) -> int:
        return min(max(0, budgets[domain] - used[domain] - free_bytes), total_bytes // replicas)

    # The bounds allow for an array that does not fit.
    levels = range(-total_bytes - used.total(), budgets.total())
    index = bisect(
        levels, -total_bytes, key=lambda level: -sum(count_added_bytes(d, level) for d in budgets)
    )
    utilizations = {
        domain: (used[domain] + count_added_bytes(domain, levels.start + index - 1)) / budget_bytes
        for domain, budget_bytes in budgets.items()
    }
    return {node: utilizations[domains[node]] * budget for node, (_, budget) in loads.items()}


def compute_holder_moves(
    saved_bytes: Counter[int],
    loads: Mapping[int, tuple[int, int]],
    target_bytes: Mapping[int, float] | None = None,
) -> HolderMoves:
    """`loads` has each node's used bytes and budget. The default target is the mean utilization."""
    projected = {node: used_bytes + saved_bytes[node] for node, (used_bytes, _) in loads.items()}
    budgets = {node: budget_bytes for node, (_, budget_bytes) in loads.items()}
    mean_utilization = sum(projected.values()) / max(1, sum(budgets.values()))
    excess = {node: projected[node] - mean_utilization * budgets[node] for node in loads}
    if all(excess[node] <= MAX_EXCESS_UTILIZATION * budgets[node] for node in loads):
        return HolderMoves()
    if target_bytes is not None:
        excess = {node: projected[node] - target_bytes[node] for node in loads}
    sources = [node for node in loads if excess[node] > 0 and saved_bytes[node]]
    return HolderMoves(
        tuple((node, min(1.0, excess[node] / saved_bytes[node])) for node in sources),
        tuple((node, -excess[node]) for node in loads if excess[node] < 0),
    )


def apply_holder_moves(
    extents: Sequence[Extent], moves: HolderMoves, domains: Mapping[int, str]
) -> dict[str, list[int]]:
    """Return the holders by extent ID. A moved copy shares no failure domain with another."""
    fractions, weights = dict(moves.source_fractions), dict(moves.target_weights)
    generator = random.Random(extents[0].id if extents else 0)
    # Random initial values avoid a rounding bias among many shards with few extents each.
    size = max((extent.stored_bytes for extent in extents), default=0)
    pending_bytes = {node: generator.uniform(-0.5, 0.5) * size for node in fractions}
    added_bytes = {node: generator.expovariate(1) * size for node in weights}
    holders_by_id = {}
    for extent in extents:
        holders = holders_by_id[extent.id] = list(extent.holders)
        sources = [node for node in holders if node in pending_bytes]
        for source in sources:
            pending_bytes[source] += fractions[source] * extent.stored_bytes
        for source in sorted(sources, key=lambda node: -pending_bytes[node]):
            excluded_domains = {None, *(domains.get(node) for node in holders if node != source)}
            targets = [node for node in added_bytes if domains.get(node) not in excluded_domains]
            if targets and pending_bytes[source] >= extent.stored_bytes / 2:
                target = min(targets, key=lambda n: added_bytes[n] / weights[n])
                holders[holders.index(source)] = target
                pending_bytes[source] -= extent.stored_bytes
                added_bytes[target] += extent.stored_bytes
    return holders_by_id
