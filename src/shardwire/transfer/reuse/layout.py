"""Pure planning: keeps reused rows on their nodes, and places the others to balance the nodes.

One part a node, in node order, would shift every boundary when a time window moves. Instead, the
node whose rows have expired takes the new rows as a further part.
"""

from collections.abc import Mapping, Sequence
from itertools import accumulate, groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from shardwire.arrays.layout import get_max_shard_count

# Within this fraction of their targets, any two nodes differ by less than 20%.
TOLERANCE = 0.08
# A node below this fraction of its target gets a further part.
_LOW_LEVEL = 1 - TOLERANCE / 2
# Each doubling of a slice adds about nine parts a node. Merging parts moves their rows.
_MAX_PARTS_PER_NODE = 16
_MAX_PART_COUNT = 512


class Segment(NamedTuple):
    """Slice rows [start, stop). `node` is None until they are assigned."""

    start: int
    stop: int
    node: int | None


class RowCosts:
    """Run i has row_counts[i] consecutive rows, over which costs[i] is spread evenly."""

    def __init__(self, row_counts: Sequence[int], costs: Sequence[int]) -> None:
        self._rows = np.array([0, *accumulate(row_counts)], np.float64)
        self._costs = np.array([0, *accumulate(max(1, cost) for cost in costs)], np.float64)
        self.total = float(self._costs[-1])

    def get_cost(self, start: int, stop: int) -> float:
        low, high = np.interp((start, stop), self._rows, self._costs)
        return float(high - low)

    def find_stop(self, start: int, cost: float) -> int:
        total = self.get_cost(0, start) + cost
        return round(float(np.interp(total, self._costs, self._rows)))


def balance_segments(
    segments: Sequence[Segment], costs: RowCosts, weights: Mapping[int, float]
) -> list[Segment]:
    """Assign all rows, moving assigned ones only for balance. `weights` are positive."""
    scale = costs.total / sum(weights.values())
    targets = {node: weight * scale for node, weight in weights.items()}
    max_count = min(_MAX_PARTS_PER_NODE * len(weights), _MAX_PART_COUNT)
    max_count = max(max_count, get_max_shard_count(len(weights)))
    segments, window = merge_segments(segments), 0
    while True:
        released = _release_window(segments, costs, window)
        layout = _Layout(released, costs, targets)
        layout.assign_rows(prefers_neighbors=True)
        if not layout.is_balanced():
            layout = _Layout(released, costs, targets)
            layout.release_rows()
            layout.assign_rows(prefers_neighbors=False)
        if len(layout.segments) <= max_count or window >= len(segments):
            return layout.segments
        # The window's rows return as about one part a node.
        window = min(len(segments), 2 * max(window, len(weights)))


def merge_segments(segments: Sequence[Segment]) -> list[Segment]:
    groups = groupby((each for each in segments if each.start < each.stop), attrgetter("node"))
    runs = (list(group) for _, group in groups)
    return [run[0]._replace(stop=run[-1].stop) for run in runs]


def _release_window(segments: list[Segment], costs: RowCosts, count: int) -> list[Segment]:
    """Release the `count` consecutive segments that cost least."""
    if not count:
        return segments
    bounds = [(a.start, b.stop) for a, b in zip(segments, segments[count - 1 :], strict=False)]
    index = min(range(len(bounds)), key=lambda each: costs.get_cost(*bounds[each]))
    released = [*segments[:index], Segment(*bounds[index], None), *segments[index + count :]]
    return merge_segments(released)


class _Layout:
    def __init__(
        self, segments: Sequence[Segment], costs: RowCosts, targets: Mapping[int, float]
    ) -> None:
        self.segments = list(segments)
        self._costs = costs
        self._targets = targets
        self._loads = dict.fromkeys(targets, 0.0)
        for start, stop, node in segments:
            if node is not None:
                self._loads[node] += costs.get_cost(start, stop)

    def is_balanced(self) -> bool:
        row_cost = self._costs.total / self.segments[-1].stop
        targets = self._targets.items()
        return all(abs(self._loads[n] - size) <= TOLERANCE * size + row_cost for n, size in targets)

    def release_rows(self) -> None:
        """Take rows from the fullest nodes, until the emptiest can reach their targets."""
        nodes = sorted(self._targets, key=self._get_level, reverse=True)
        for node in nodes:
            if self._get_level(node) > 1 + TOLERANCE:
                self._release_cost(node, -self._get_room(node, 1))
        needed = sum(self._get_room(n, 1) for n in nodes if self._get_level(n) < _LOW_LEVEL)
        for node in nodes:
            missing = needed - (self._costs.total - sum(self._loads.values()))
            self._release_cost(node, min(missing, -self._get_room(node, 1 - TOLERANCE / 4)))
        self.segments = merge_segments(sorted(self.segments, key=attrgetter("start")))

    def assign_rows(self, prefers_neighbors: bool) -> None:
        assigned: list[Segment] = []
        for index, (start, stop, owner) in enumerate(self.segments):
            if owner is not None:
                assigned.append(Segment(start, stop, owner))
                continue
            suffix = self.segments[index + 1 : index + 2]
            next_node, end = suffix[0].node if suffix else None, stop
            while start < stop:
                previous_node = assigned[-1].node if assigned else None
                neighbors = [node for node in (previous_node, next_node) if node is not None]
                node, level = self._choose_node(neighbors, prefers_neighbors)
                room = self._get_room(node, level)
                if node == next_node != previous_node:
                    cut = min(max(self._costs.find_stop(stop, -room), start), stop - 1)
                    self._loads[node] += self._costs.get_cost(cut, stop)
                    stop = cut
                else:
                    cut = max(min(self._costs.find_stop(start, room), stop), start + 1)
                    self._loads[node] += self._costs.get_cost(start, cut)
                    assigned.append(Segment(start, cut, node))
                    start = cut
            assigned.append(Segment(stop, end, next_node))
        self.segments = merge_segments(assigned)

    def _choose_node(self, neighbors: list[int], prefers_neighbors: bool) -> tuple[int, float]:
        """Return the next node and the level to fill it to. A neighbor needs no further part."""
        emptiest = min(self._targets, key=self._get_level)
        neighbor = min(neighbors, key=self._get_level, default=emptiest)
        level, is_needed = self._get_level(neighbor), self._get_level(emptiest) < _LOW_LEVEL
        if level < (1 if prefers_neighbors else _LOW_LEVEL):
            return neighbor, 1
        if level < 1 + TOLERANCE and not is_needed:
            return neighbor, 1 + TOLERANCE
        return emptiest, 1

    def _release_cost(self, node: int, cost: float) -> None:
        """Release the node's smallest segments first."""
        for segment in sorted(self.segments, key=lambda each: each.stop - each.start):
            if segment.node == node and cost > 0:
                cut = max(segment.start, self._costs.find_stop(segment.stop, -cost))
                self.segments.remove(segment)
                self.segments += [segment._replace(stop=cut), Segment(cut, segment.stop, None)]
                self._loads[node] -= self._costs.get_cost(cut, segment.stop)
                cost -= self._costs.get_cost(segment.start, segment.stop)

    def _get_level(self, node: int) -> float:
        return self._loads[node] / self._targets[node]

    def _get_room(self, node: int, level: float) -> float:
        return level * self._targets[node] - self._loads[node]
