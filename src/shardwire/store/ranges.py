"""Sets of half-open integer ranges."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterable, Iterator

Range = tuple[int, int]


def round_up(value: int, alignment: int) -> int:
    return -(-value // alignment) * alignment


def align_range(start: int, stop: int, alignment: int) -> Range:
    """Return the smallest aligned range that contains [start, stop)."""
    return start - start % alignment, round_up(stop, alignment)


def merge_ranges(ranges: Iterable[Range]) -> list[Range]:
    """Return the union as sorted ranges that neither overlap nor touch."""
    merged: list[Range] = []
    for start, stop in sorted(ranges):
        if merged and start <= merged[-1][1]:
            if stop > merged[-1][1]:
                merged[-1] = (merged[-1][0], stop)
        elif start < stop:
            merged.append((start, stop))
    return merged


class RangeSet:
    """Coalesced ranges, indexed by position and by size. Not thread-safe."""

    def __init__(self, ranges: Iterable[Range] = ()) -> None:
        self._stops = dict(merge_ranges(ranges))
        self._starts = list(self._stops)
        self._by_size = sorted((stop - start, start) for start, stop in self._stops.items())

    def __iter__(self) -> Iterator[Range]:
        return ((start, self._stops[start]) for start in self._starts)

    def __bool__(self) -> bool:
        return bool(self._starts)

    def add(self, start: int, stop: int) -> None:
        if start >= stop:
            return
        for other_start, other_stop in self._list_overlapping(start - 1, stop + 1):
            self._delete(other_start, other_stop)
            start, stop = min(start, other_start), max(stop, other_stop)
        self._insert(start, stop)

    def remove(self, start: int, stop: int) -> None:
        for other_start, other_stop in self._list_overlapping(start, stop):
            self._delete(other_start, other_stop)
            if other_start < start:
                self._insert(other_start, start)
            if stop < other_stop:
                self._insert(stop, other_stop)

    def intersect(self, start: int, stop: int) -> list[Range]:
        return [
            (max(start, other_start), min(stop, other_stop))
            for other_start, other_stop in self._list_overlapping(start, stop)
        ]

    def get_last(self) -> Range:
        return self._starts[-1], self._stops[self._starts[-1]]

    def find_best_fit(self, size: int) -> int | None:
        """Return the start of the smallest range of at least `size`."""
        index = bisect_left(self._by_size, (size, 0))
        return self._by_size[index][1] if index < len(self._by_size) else None

    def _list_overlapping(self, start: int, stop: int) -> list[Range]:
        if start >= stop:
            return []
        first = bisect_right(self._starts, start)
        if first and self._stops[self._starts[first - 1]] > start:
            first -= 1
        last = bisect_left(self._starts, stop)
        return [(other, self._stops[other]) for other in self._starts[first:last]]

    def _insert(self, start: int, stop: int) -> None:
        self._stops[start] = stop
        insort(self._starts, start)
        insort(self._by_size, (stop - start, start))

    def _delete(self, start: int, stop: int) -> None:
        del self._stops[start]
        del self._starts[bisect_left(self._starts, start)]
        del self._by_size[bisect_left(self._by_size, (stop - start, start))]
