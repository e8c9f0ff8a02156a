"""Pure functions that plan the moves which give each node an equal share of its budget."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from shardwire.maintenance.messages import HolderGroup, Move
from shardwire.model.metadata import Shard

# Rebalancing starts at the first deviation from an even share, and ends at the second.
START_TOLERANCE = 0.08
STOP_TOLERANCE = 0.02
# Connections and manifests cost more than a smaller deviation does.
_MIN_DEVIATION_BYTES = 256 << 10
# An interrupted round loses its copies, so rounds take only seconds.
MAX_ROUND_BYTES = 4 << 30
_MIN_MOVES_PER_ROUND = 64


class NodeCapacity(NamedTuple):
    failure_domain: str
    budget_bytes: int
    # The most that the node may receive in this round.
    allowance_bytes: float


def measure_deviations(
    groups: Iterable[HolderGroup], nodes: Mapping[int, NodeCapacity]
) -> tuple[dict[int, float], dict[int, float]]:
    """Return each node's even share in bytes, and the bytes that it holds above that share."""
    loads = dict.fromkeys(nodes, 0)
    for group in groups:
        for node in loads.keys() & group.holders:
            loads[node] += group.stored_bytes
    fraction = sum(loads.values()) / sum(node.budget_bytes for node in nodes.values())
    shares = {node: fraction * capacity.budget_bytes for node, capacity in nodes.items()}
    return shares, {node: loads[node] - shares[node] for node in nodes}


def has_underused_node(
    groups: Iterable[HolderGroup], nodes: Mapping[int, NodeCapacity], candidates: Collection[int]
) -> bool:
    shares, excess = measure_deviations(groups, nodes)
    return any(
        -excess[node] > max(START_TOLERANCE * shares[node], _MIN_DEVIATION_BYTES)
        for node in candidates
    )


def plan_moves(
    groups: Mapping[Shard, Sequence[HolderGroup]],
    movable_shards: Iterable[Shard],
    nodes: Mapping[int, NodeCapacity],
    partitions: Collection[Shard] = (),
) -> dict[Shard, list[Move]]:
    """Return one round. Each move lowers the sum of the squared deviations, so rounds end.

    The first copy of each of `partitions` stays on its node. An only copy moves as a whole.
    """
    shares, excess = measure_deviations((g for each in groups.values() for g in each), nodes)
    limits = {node: STOP_TOLERANCE * share for node, share in shares.items()}
    if all(abs(excess[node]) <= limits[node] for node in nodes):
        return {}
    unit_bytes = max(1, min(*limits.values(), MAX_ROUND_BYTES / _MIN_MOVES_PER_ROUND))
    candidates = [
        (shard, group)
        for shard in movable_shards
        for group in groups[shard]
        if all(node in nodes for node in group.holders)
    ]
    unit_counts = [
        1
        if shard in partitions and len(group.holders) == 1
        else min(group.extent_count, math.ceil(group.stored_bytes / unit_bytes))
        for shard, group in candidates
    ]
    order = [index for index, count in enumerate(unit_counts) for _ in range(count)]
    # Every array and shard contributes in proportion to its size.
    random.Random(0).shuffle(order)
    allowances = {node: nodes[node].allowance_bytes for node in nodes if excess[node] < 0}
    byte_counts = Counter[tuple[int, int, int]]()
    for index in order:
        if not allowances:
            break
        shard, group = candidates[index]
        size = group.stored_bytes // unit_counts[index]
        sources = group.holders[shard in partitions :] or group.holders
        source = max(sources, key=excess.__getitem__)
        domains = {nodes[node].failure_domain for node in group.holders if node != source}
        targets = [
            node
            for node, allowance in allowances.items()
            if allowance >= size and nodes[node].failure_domain not in domains
        ]
        target = min(targets, key=excess.__getitem__, default=source)
        is_needed = excess[source] > limits[source] or -excess[target] > limits[target]
        if is_needed and excess[source] > 0 and excess[source] - excess[target] > 1.5 * size:
            byte_counts[index, source, target] += size
            excess[source] -= size
            excess[target] += size
            allowances[target] -= size
            if excess[target] >= 0 or allowances[target] < size:
                del allowances[target]
    moves = defaultdict(list)
    for (index, source, target), byte_count in byte_counts.items():
        shard, group = candidates[index]
        moves[shard].append(Move(group.holders, source, target, byte_count))
    return moves
