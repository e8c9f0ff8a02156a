"""Sets of half-open integer ranges."""

from collections.abc import Iterable, Iterator

from sortedcontainers import SortedList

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
        self._starts = SortedList(self._stops)
        self._by_size = SortedList((stop - start, start) for start, stop in self._stops.items())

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
        return next((start for _, start in self._by_size.irange((size, 0))), None)

    def _list_overlapping(self, start: int, stop: int) -> list[Range]:
        overlapping: list[Range] = []
        if start < stop:
            for other_start in self._starts.irange(maximum=stop - 1, reverse=True):
                if self._stops[other_start] <= start:
                    break
                overlapping.append((other_start, self._stops[other_start]))
        return overlapping[::-1]

    def _insert(self, start: int, stop: int) -> None:
        self._stops[start] = stop
        self._starts.add(start)
        self._by_size.add((stop - start, start))

    def _delete(self, start: int, stop: int) -> None:
        del self._stops[start]
        self._starts.remove(start)
        self._by_size.remove((stop - start, start))
