"""Pure functions that assign a slice's rows, and the memory for them, to receivers."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from functools import cache, lru_cache
from itertools import accumulate, pairwise

from msgspec.structs import replace

from shardwire.arrays.placement import SCATTER_WIDTH, choose_holders, is_writable
from shardwire.cluster.members import Member
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.model import generate_id
from shardwire.planning import compute_partition, intersect_range
from shardwire.scan.messages import Size
from shardwire.transfer.receiver.messages import Part

# Covers the error of the size estimate, block headers, page rounding and the manifest.
_RESERVATION_FACTOR = 1.05
_RESERVATION_MARGIN_BYTES = 16 << 10
_SMALL_PART_BYTES = 256 << 10
_MAX_SUCCESSOR_COUNT = 16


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


def exclude_members(members: Sequence[Member], nodes: Collection[int]) -> list[Member]:
    """Mark `nodes` as dead, for callers that know so before the failure detector does."""
    return [replace(m, is_alive=False) if m.node in nodes else m for m in members]


def assign_parts(
    runs: Sequence[Size], members: Sequence[Member], partition: str | Sequence[float]
) -> tuple[Part, ...]:
    """Return one part per member. The parts of members that are down or draining are empty."""
    validate_partition(partition, len(members))
    requested = [1.0] * len(members) if isinstance(partition, str) else partition
    weights = [w * is_writable(member) for w, member in zip(requested, members, strict=True)]
    if not any(weights):
        raise DataUnavailableError("no destination node with a positive weight is reachable")
    row_counts = [run.row_count for run in runs]
    costs = [run.logical_bytes for run in runs] if partition == "bytes" else row_counts
    run_offsets = [0, *accumulate(row_counts)]

    def estimate_stored_bytes(start: int, stop: int) -> int:
        return sum(
            runs[index].stored_bytes * (last - first) // runs[index].row_count
            for index, first, last in intersect_range(run_offsets, start, stop)
        )

    bounds = pairwise(compute_partition(row_counts, costs, weights))
    return tuple(
        Part(_generate_part_id(), member.node, start, stop, estimate_stored_bytes(start, stop))
        for member, (start, stop) in zip(members, bounds, strict=True)
    )


def reassign_part(
    parts: Sequence[Part], lost: Part, free_bytes: dict[int, int]
) -> tuple[Part, ...]:
    """Divide `lost` among the survivors that have the most free memory, in proportion to it."""
    nodes = sorted(free_bytes, key=free_bytes.__getitem__, reverse=True)[:_MAX_SUCCESSOR_COUNT]
    if not nodes:
        raise DataUnavailableError(f"no other destination node can replace node {lost.node}")
    row_count = lost.stop - lost.start
    offsets = compute_partition([row_count], [row_count], [max(free_bytes[n], 1) for n in nodes])
    successors = [
        Part(
            _generate_part_id(),
            node,
            lost.start + start,
            lost.start + stop,
            lost.stored_bytes * (stop - start) // row_count,
        )
        for node, (start, stop) in zip(nodes, pairwise(offsets), strict=True)
        if start < stop
    ]
    index = parts.index(lost)
    return (*parts[:index], *successors, *parts[index + 1 :])


def compute_reservations(
    parts: Sequence[Part], members: Sequence[Member], replicas: int
) -> Counter[int]:
    """Return the bytes that each node needs for its own parts and for copies of the others."""
    reservations: Counter[int] = Counter()
    count_holders = _get_holder_counter(tuple(members), replicas)
    width = min(SCATTER_WIDTH, max(1, len(members) - 1))
    for part in parts:
        if part.start == part.stop:
            continue
        byte_count = int(part.stored_bytes * _RESERVATION_FACTOR) + _RESERVATION_MARGIN_BYTES
        sample_count = 1 if part.stored_bytes < _SMALL_PART_BYTES else width
        for node, extent_count in count_holders(part.node, sample_count).items():
            reservations[node] += extent_count * -(-byte_count // sample_count)
    return reservations


@lru_cache(maxsize=8)
def _get_holder_counter(
    members: tuple[Member, ...], replicas: int
) -> Callable[[int, int], Counter[int]]:
    """Placement dominates the CPU time of a plan, and changes only with the membership."""

    @cache
    def count_holders(owner: int, extent_count: int) -> Counter[int]:
        return Counter(
            node
            for index in range(extent_count)
            for node in choose_holders(members, owner, index, None, replicas, [owner])
        )

    return count_holders


def _generate_part_id() -> str:
    return generate_id()[:16]
