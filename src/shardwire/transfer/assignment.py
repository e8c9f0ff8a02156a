"""Pure functions that assign a slice's rows, their copies and the memory for both to nodes."""

import heapq
import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate, chain, pairwise, product
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays.layout import MIN_EXTENT_BYTES
from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.cluster.members import Member
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.planning import compute_partition, intersect_range
from shardwire.scan.groups import MAX_GROUP_BYTES
from shardwire.scan.messages import Size
from shardwire.store.segment import PAGE_BYTES
from shardwire.transfer.receiver.messages import Part

# The count bounds each run's size. The factor covers skew inside the runs at a part's ends, and
# the headers, page rounding and manifest entries of the extents that the receiver cuts.
_RESERVATION_FACTOR = 1.035
# Covers the page rounding of a manifest, or of the short extents at the end of a source shard.
_MARGIN_BYTES = 4 * PAGE_BYTES

# Each group holds all the copies of an equal share of a part.
TargetGroups = tuple[tuple[int, ...], ...]
# By slice rows: what a part stores as groups (see scan/groups.py), or its bound if that cannot fit.
GroupedSizes = Mapping[tuple[int, int], int]


class CopyPlan(Struct, frozen=True):
    """Determines the holders of every part's copies."""

    nodes: tuple[int, ...] = ()
    # The bytes that the transfer may use on each node. Without them all get equal shares.
    capacities: tuple[int, ...] = ()
    # Extents are indivisible, so a scattered share can exceed its reservation by one extent.
    # Otherwise each copy of a part is on one node, and the reservations are exact.
    is_scattered: bool = True


class Placement(NamedTuple):
    # By part ID.
    target_groups: dict[str, TargetGroups]
    # By node: the bytes to reserve for its own parts, and for copies.
    row_bytes: Counter[int]
    copy_bytes: Counter[int]
    # False if the copies lack a failure domain.
    is_complete: bool

    def get_total_bytes(self, node: int) -> int:
        return self.row_bytes[node] + self.copy_bytes[node]


def validate_partition(partition: str | Sequence[float], node_count: int) -> None:
    if isinstance(partition, str):
        if partition not in ("bytes", "rows"):
            raise InvalidRequestError(
                f"partition={partition[:64]!r} must be 'bytes', 'rows' or one weight per node"
            )
    elif len(partition) != node_count:
        raise InvalidRequestError(
            f"partition has {len(partition)} weights, but the cluster has {node_count} nodes"
        )
    elif not all(0 <= weight < math.inf for weight in partition) or not any(partition):
        raise InvalidRequestError("partition weights must be finite, non-negative and not all zero")


def count_shard_rows(shard_runs: Sequence[Sequence[Size]]) -> tuple[int, ...]:
    return tuple(sum(run.row_count for run in runs) for runs in shard_runs)


def compute_weights(
    nodes: Sequence[int], usable_nodes: Collection[int], partition: str | Sequence[float]
) -> list[float]:
    validate_partition(partition, len(nodes))
    shares = [1.0] * len(nodes) if isinstance(partition, str) else partition
    weights = [w * (node in usable_nodes) for w, node in zip(shares, nodes, strict=True)]
    if not any(weights):
        raise DataUnavailableError("no destination node with a positive weight is reachable")
    return weights


def assign_parts(
    shard_runs: Sequence[Sequence[Size]],
    nodes: Sequence[int],
    usable_nodes: Collection[int],
    partition: str | Sequence[float],
    id_prefix: str,
) -> tuple[Part, ...]:
    """Return one part for each of `nodes`. Only those of `usable_nodes` have rows."""
    weights = compute_weights(nodes, usable_nodes, partition)
    runs = list(chain.from_iterable(shard_runs))
    row_counts = [run.row_count for run in runs]
    costs = [run.logical_bytes for run in runs] if partition == "bytes" else row_counts
    run_offsets = [0, *accumulate(row_counts)]
    shard_offsets = [0, *accumulate(count_shard_rows(shard_runs))]

    def estimate_stored_bytes(start: int, stop: int) -> int:
        return len(intersect_range(shard_offsets, start, stop)) * _MARGIN_BYTES + sum(
            runs[index].stored_bytes * (last - first) // runs[index].row_count
            for index, first, last in intersect_range(run_offsets, start, stop)
        )

    bounds = pairwise(compute_partition(row_counts, costs, weights))
    return tuple(
        Part(f"{id_prefix}-{node}", node, start, stop, estimate_stored_bytes(start, stop))
        for node, (start, stop) in zip(nodes, bounds, strict=True)
    )


def apply_grouped_sizes(parts: Sequence[Part], sizes: GroupedSizes) -> tuple[Part, ...]:
    """Group each part that then needs less memory."""
    return tuple(
        replace(part, stored_bytes=size, is_grouped=True)
        if not part.reuse and size < part.stored_bytes
        else part
        for part in parts
        for size in [sizes.get((part.start, part.stop), part.stored_bytes)]
    )


def list_unsized_parts(parts: Sequence[Part], sizes: GroupedSizes) -> tuple[Part, ...]:
    """The rows that a part with links receives are not fixed, so it has no grouped size."""
    return tuple(
        p for p in parts if p.start < p.stop and not p.reuse and (p.start, p.stop) not in sizes
    )


def divide_part(part: Part, free_bytes: Mapping[int, int], id_prefix: str) -> list[Part]:
    """Divide `part` among the nodes with the most `free_bytes`, in proportion to those."""
    nodes = sorted(free_bytes, key=free_bytes.__getitem__, reverse=True)[: _get_width(part)]
    row_count = part.stop - part.start
    offsets = compute_partition([row_count], [row_count], [max(free_bytes[n], 1) for n in nodes])
    cuts = [part.start + offset for offset in offsets]
    for each in part.delegations:
        cuts = [each.stop if each.start < cut < each.stop else cut for cut in cuts]
    return [
        _slice_part(part, f"{id_prefix}-{node}", node, start, stop)
        for node, (start, stop) in zip(nodes, pairwise(cuts), strict=True)
        if start < stop
    ]


def _slice_part(part: Part, part_id: str, node: int, start: int, stop: int) -> Part:
    size, reuse = part.stored_bytes * (stop - start) // (part.stop - part.start), part.reuse
    if reuse is not None:
        clipped = ((max(first, start), min(last, stop)) for first, last in reuse.ranges)
        delegations = tuple(each for each in part.delegations if start <= each.start < stop)
        # The linked rows have other holders, but need a new copy.
        copy_bytes = max(0, size - sum(each.stored_bytes for each in delegations))
        reuse = replace(
            reuse,
            ranges=tuple((first, last) for first, last in clipped if first < last),
            row_bytes=min(copy_bytes, part.row_bytes),
            copy_bytes=copy_bytes,
            delegations=delegations,
        )
    return Part(part_id, node, start, stop, size, reuse, part.is_grouped)


def _get_width(part: Part) -> int:
    """Return the number of nodes over which the part's copies, or its lost rows, are spread."""
    return max(1, min(SCATTER_WIDTH, part.stored_bytes // MIN_EXTENT_BYTES))


def compute_placement(
    parts: Sequence[Part], plan: CopyPlan, members: Mapping[int, Member], replicas: int
) -> Placement:
    """Choose the holders of each part's copies, and compute every node's reservations."""
    sizes = {p: int(p.copy_bytes * _RESERVATION_FACTOR) for p in parts if p.start < p.stop}
    row_bytes, copy_bytes = Counter[int](), Counter[int]()
    for part in sizes:
        row_bytes[part.node] += int(part.row_bytes * _RESERVATION_FACTOR) + _MARGIN_BYTES
        for delegation in part.delegations:
            size = int(delegation.stored_bytes * _RESERVATION_FACTOR) + _MARGIN_BYTES
            receiver = delegation.node if delegation.node in plan.nodes else part.node
            row_bytes[receiver] += size
            # The owner takes a copy, except in the plans for nearly full nodes.
            is_copied_to_owner = receiver != part.node and plan.is_scattered
            if is_copied_to_owner:
                copy_bytes[part.node] += size
            sizes[part] += size * (1 + is_copied_to_owner < replicas)
    if plan.capacities:
        capacities = zip(plan.nodes, plan.capacities, strict=True)
        free_bytes = {
            n: size - row_bytes[n] - copy_bytes[n] for n, size in capacities if n in members
        }
        width = SCATTER_WIDTH if plan.is_scattered else 1
        groups = _pack_groups(sizes, free_bytes, members, width, replicas - 1)
    else:
        ring, groups = _DomainRing([members[node] for node in plan.nodes if node in members]), {}
        for part in sizes:
            width = _get_width(part) if plan.is_scattered else 1
            groups[part] = ring.choose_groups(members.get(part.node), width, replicas - 1)
    for part, size in sizes.items() if replicas > 1 else ():
        # Replication rewrites the owner's manifest.
        copy_bytes[part.node] += _MARGIN_BYTES
        for node, share_count in Counter(chain.from_iterable(groups[part])).items():
            copy_bytes[node] += size * share_count // len(groups[part]) + _MARGIN_BYTES
    is_complete = all(len(group) == replicas - 1 for items in groups.values() for group in items)
    target_groups = {part.id: tuple(items) for part, items in groups.items()}
    return Placement(target_groups, row_bytes, copy_bytes, is_complete)


def find_copy_plan(
    parts: Sequence[Part],
    capacities: Mapping[int, int],
    members: Mapping[int, Member],
    replicas: int,
    prefers_exact: bool = False,
) -> CopyPlan | None:
    """Return the most even plan with which the parts and all their copies fit in `capacities`."""
    for is_scattered in (not prefers_exact, prefers_exact):
        # Shares by capacity leave the most room for an extent too many.
        for limits in sorted([(), tuple(capacities.values())], reverse=prefers_exact):
            plan = CopyPlan(tuple(capacities), limits, is_scattered) if replicas > 1 else CopyPlan()
            placement = compute_placement(parts, plan, members, replicas)
            required_bytes = placement.row_bytes + placement.copy_bytes
            if placement.is_complete and fits_capacities(required_bytes, capacities):
                return plan
    return None


def plan_grouped_copies(
    parts: Sequence[Part],
    capacities: Mapping[int, int],
    members: Mapping[int, Member],
    replicas: int,
) -> CopyPlan | None:
    """Like find_copy_plan, but allow for grouped parts, whose extents do not shrink to fit.

    If no plan fits such parts, return an exact one, which the nodes refuse.
    """
    grouped_count = sum(part.is_grouped for part in parts)
    plan = find_copy_plan(parts, capacities, members, replicas, prefers_exact=grouped_count > 0)
    if not grouped_count or replicas == 1:
        return plan
    spare_bytes = min(grouped_count, SCATTER_WIDTH) * MAX_GROUP_BYTES
    reduced = {node: size - spare_bytes for node, size in capacities.items()}
    if plan is None or plan.is_scattered:
        plan = CopyPlan(tuple(capacities), is_scattered=False)
    return find_copy_plan(parts, reduced, members, replicas) or plan


def fits_capacities(required_bytes: Counter[int], capacities: Mapping[int, int]) -> bool:
    """A node without a capacity, such as a draining one, only keeps the parts that it has."""
    return all(required_bytes[node] <= max(0, size) for node, size in capacities.items())


def _pack_groups(
    sizes: Mapping[Part, int],
    free_bytes: Mapping[int, int],
    members: Mapping[int, Member],
    width: int,
    group_size: int,
) -> dict[Part, list[tuple[int, ...]]]:
    """Give each of a part's `width` shares to the nodes that have the most free bytes left."""
    heap = sorted((-size, node) for node, size in free_bytes.items())
    groups = {p: list[tuple[int, ...]]() for p in sorted(sizes, key=lambda p: -sizes[p])}
    for _, part in product(range(width), groups):
        domains = {members[part.node].failure_domain} if part.node in members else set()
        group, removed = list[int](), []
        while heap and len(group) < group_size:
            load, node = heapq.heappop(heap)
            if members[node].failure_domain not in domains:
                domains.add(members[node].failure_domain)
                group.append(node)
                load += sizes[part] // width
            removed.append((load, node))
        for item in removed:
            heapq.heappush(heap, item)
        groups[part].append(tuple(sorted(group)))
    return groups


class _DomainRing:
    """Nodes in order of failure domain. All owners use the same offsets, which balances them."""

    def __init__(self, members: Sequence[Member]) -> None:
        self._members = sorted(members, key=lambda member: (member.failure_domain, member.node))
        self._indices = {member.node: index for index, member in enumerate(self._members)}
        self._domain_sizes = Counter(member.failure_domain for member in self._members)
        self._domain_stops = {m.failure_domain: index + 1 for index, m in enumerate(self._members)}

    def choose_groups(
        self, owner: Member | None, width: int, group_size: int
    ) -> list[tuple[int, ...]]:
        """Return up to `width` groups, each in distinct failure domains outside the owner's."""
        domain = owner.failure_domain if owner else ""
        domain_size, stop = self._domain_sizes[domain], self._domain_stops.get(domain, 0)
        other_count = len(self._members) - domain_size
        rank = self._indices.get(owner.node, owner.node) - (stop - domain_size) if owner else 0
        width = max(1, min(width, other_count))
        groups = []
        for slot in range(width):
            start, nodes = rank + slot * other_count // width, dict[str, int]()
            # Steps of one domain keep the owner's rank. Uneven domains may need single steps.
            for step in chain(range(0, other_count, max(1, domain_size)), range(other_count)):
                if len(nodes) == group_size:
                    break
                member = self._members[(stop + (start + step) % other_count) % len(self._members)]
                nodes.setdefault(member.failure_domain, member.node)
            groups.append(tuple(nodes.values()))
        return groups
