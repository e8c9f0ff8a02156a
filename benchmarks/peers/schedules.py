"""Pure functions that assign the selected rows of each source to the destinations."""

from collections.abc import Sequence
from itertools import pairwise

from benchmarks.oracle import RowRange, intersect_shards


def split_evenly(start: int, stop: int, part_count: int) -> list[tuple[int, int]]:
    offsets = (start + (stop - start) * index // part_count for index in range(part_count + 1))
    return list(pairwise(offsets))


def plan_overlaps(row_counts: Sequence[int], destination_count: int) -> list[list[RowRange]]:
    """Give each destination an equal, contiguous part of the slice: at most M + N - 1 streams."""
    partition = split_evenly(0, sum(row_counts), destination_count)
    return [intersect_shards(row_counts, start, stop) for start, stop in partition]


def plan_mesh(row_counts: Sequence[int], destination_count: int) -> list[list[RowRange]]:
    """Give each destination a part of every source: M x N streams, without global row order."""
    plan: list[list[RowRange]] = [[] for _ in range(destination_count)]
    for source, row_count in enumerate(row_counts):
        for destination, (start, stop) in enumerate(split_evenly(0, row_count, destination_count)):
            if start < stop:
                plan[destination].append(RowRange(source, start, stop))
    return plan
