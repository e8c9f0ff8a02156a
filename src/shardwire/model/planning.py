"""Pure planning: partition a slice's row indices, and intersect two partitions."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise

_WEIGHT_RESOLUTION = 1 << 52


@dataclass(frozen=True)
class Overlap:
    """Slice rows [start, stop), shared by one source range and one destination range."""

    source_index: int
    destination_index: int
    start: int
    stop: int


def compute_partition(
    row_counts: Sequence[int], costs: Sequence[int], weights: Sequence[float]
) -> list[int]:
    """Return len(weights) + 1 row offsets that divide the total cost in proportion to weights.

    Run i has row_counts[i] consecutive rows, over which costs[i] is spread evenly.
    """
    row_offsets = [0, *accumulate(row_counts)]
    cost_offsets = [0, *accumulate(costs if any(costs) else row_counts)]
    # Integer arithmetic keeps the offsets exact at any row count.
    largest_weight = max(weights)
    shares = list(accumulate(round(w / largest_weight * _WEIGHT_RESOLUTION) for w in weights))
    scale = shares[-1]
    offsets = [0]
    for share in shares:
        target = cost_offsets[-1] * share
        if share == scale or target == 0:
            offsets.append(row_offsets[-1] if share == scale else 0)
            continue
        run = bisect_left(cost_offsets, -(-target // scale)) - 1
        run_cost = (cost_offsets[run + 1] - cost_offsets[run]) * scale
        remainder = (target - cost_offsets[run] * scale) * row_counts[run]
        offsets.append(row_offsets[run] + (remainder + run_cost // 2) // run_cost)
    return offsets


def intersect_range(offsets: Sequence[int], start: int, stop: int) -> list[tuple[int, int, int]]:
    """Return (index, start, stop) for each range of a partition that overlaps [start, stop)."""
    intersections = []
    while start < stop:
        # The last of several equal offsets begins the range that is not empty.
        index = bisect_right(offsets, start) - 1
        end = min(offsets[index + 1], stop)
        intersections.append((index, start, end))
        start = end
    return intersections


def compute_overlaps(
    source_offsets: Sequence[int], destination_offsets: Sequence[int]
) -> list[Overlap]:
    """Intersect two partitions of the same rows, giving at most M + N - 1 overlaps."""
    if source_offsets[-1] != destination_offsets[-1]:
        raise ValueError(
            f"the source has {source_offsets[-1]} rows, the destination {destination_offsets[-1]}"
        )
    return [
        Overlap(source_index, destination_index, start, stop)
        for destination_index, bounds in enumerate(pairwise(destination_offsets))
        for source_index, start, stop in intersect_range(source_offsets, *bounds)
    ]
