"""Follows an interval of earlier rows through the edits of a manifest, to its current rows."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from shardwire.manifest.history import Edit, RunBounds, decode_runs, list_edits
from shardwire.manifest.provenance import Span
from shardwire.manifest.table import Manifest, find_run


class Trace(NamedTuple):
    """The interval's remaining rows are [start, stop) of `origin`."""

    origin: str
    start: int
    stop: int
    extent_index: int
    # Among the extent's live rows.
    first_row: int
    # Each edit's Edit.field_ids, and its rows counted from the interval's start at that time.
    changes: list[tuple[tuple[str, ...] | None, RunBounds]]


def trace_spans(
    manifest: Manifest, spans: list[Span], field_ids: frozenset[str]
) -> Iterator[Trace | None]:
    """Yield None for a span that no extent has. Updates of other than `field_ids` are omitted."""
    histories = manifest.find_histories([(span.origin, span.start) for span in spans])
    edits = list({edit.origin: edit for each in histories for edit in list_edits(each)}.values())
    parent_runs = sorted(_list_parent_runs(edits))

    @cache
    def list_bounds(index: int) -> tuple[list[int], list[int]]:
        """Return an edit's run bounds, and the number of its rows before each run."""
        bounds = decode_runs(edits[index].runs)
        return bounds.tolist(), [0, *accumulate((bounds[1::2] - bounds[::2]).tolist())]

    def count_rows_before(index: int, row: int) -> int:
        bounds, counts = list_bounds(index)
        position = bisect_right(bounds, row)
        return counts[position // 2] + (row - bounds[position - 1] if position % 2 else 0)

    def clip_runs(index: int, start: int, stop: int) -> RunBounds | None:
        bounds, _ = list_bounds(index)
        first, last = bisect_right(bounds, start), bisect_left(bounds, stop)
        clipped = [start] * (first % 2) + bounds[first:last] + [stop] * (last % 2)
        return np.array(clipped, np.int32) - start if clipped else None

    def trace_interval(origin: str, start: int, stop: int) -> Trace | None:
        changes = []
        while (current := manifest.find_rows(origin, start, stop)) is None:
            if (found := find_run(parent_runs, origin, start, stop)) is None:
                return None
            index, edit = found[0], edits[found[0]]
            origin, start, stop = edit.origin, found[1], found[1] + stop - start
            is_relevant = edit.field_ids is None or not field_ids.isdisjoint(edit.field_ids)
            if is_relevant and (bounds := clip_runs(index, start, stop)) is not None:
                changes.append((edit.field_ids, bounds))
            if edit.field_ids is None:
                start, stop = (row - count_rows_before(index, row) for row in (start, stop))
        return Trace(origin, start, stop, *current, changes)

    return (trace_interval(span.origin, span.start, span.stop) for span in spans)


def _list_parent_runs(edits: Iterable[Edit]) -> Iterator[tuple[str, int, int, int, int]]:
    for index, edit in enumerate(edits):
        row = 0
        for origin, start, stop in edit.parent:
            yield origin, start, stop, index, row
            row += stop - start
