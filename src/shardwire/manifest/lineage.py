"""Row identity: a row is (origin, index), and equal identities have equal values in each field ID.

An origin is an extent, a sequence of appends or an edit (see history.py). Rows keep their identity
through compaction, repair and column changes. An update or a delete gives all rows of an extent a
new origin, and records how they derive from the earlier ones.
"""

from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardwire.manifest.history import (
    MAX_HISTORY_BYTES,
    Edit,
    RunBounds,
    encode_history,
    encode_runs,
    find_runs,
    list_edits,
)
from shardwire.model.metadata import Extent, Lineage, generate_id
from shardwire.model.planning import intersect_range

MAX_RUN_COUNT = 32
# A larger update is recorded as one run, so that it does not displace the other edits.
_MAX_UPDATED_RUN_COUNT = 1024


class Ancestry(NamedTuple):
    """The fields of an Extent that identify its rows."""

    lineage: Lineage = ()
    history: bytes = b""


NEW_ORIGIN = Ancestry()


def get_lineage(extent: Extent) -> Lineage:
    """Return runs that tile the extent's live rows, in row order."""
    return extent.lineage or ((extent.id, 0, extent.row_count),)


def get_ancestry(extent: Extent) -> Ancestry:
    return Ancestry(get_lineage(extent), extent.history)


def assign_ancestry(extent: Extent, ancestry: Ancestry) -> Extent:
    return replace(extent, lineage=ancestry.lineage, history=ancestry.history)


def assign_lineage(
    parts: Sequence[Sequence[Extent]], origin: str, start: int, stop: int
) -> list[Sequence[Extent]]:
    """Number the rows of the last parts from `start` to `stop`. No version may have them yet."""
    earlier, numbered = list(parts), []
    while stop > start:
        for extent in reversed(list(earlier.pop())):
            numbered.append(replace(extent, lineage=((origin, stop - extent.row_count, stop),)))
            stop -= extent.row_count
    return [*earlier, numbered[::-1]]


def concatenate_ancestries(extents: Sequence[Extent]) -> Ancestry:
    """Return that of an extent that has the live rows of `extents`."""
    runs: list[tuple[str, int, int]] = []
    for origin, start, stop in (run for extent in extents for run in get_lineage(extent)):
        if runs and runs[-1][0] == origin and runs[-1][2] == start:
            start = runs.pop()[1]
        runs.append((origin, start, stop))
    edits = list(dict.fromkeys(edit for extent in extents for edit in list_edits(extent.history)))
    if len(runs) <= MAX_RUN_COUNT:
        return Ancestry(tuple(runs), encode_history(edits))
    row_count = sum(extent.row_count for extent in extents)
    return _add_edit(edits, Edit(generate_id(), tuple(runs), (), b""), row_count)


def slice_ancestry(ancestry: Ancestry, start: int, stop: int) -> Ancestry:
    """Return that of an extent that has rows [start, stop)."""
    if not ancestry.lineage:
        return NEW_ORIGIN
    lineage, runs = ancestry.lineage, []
    offsets = [0, *accumulate(last - first for _, first, last in lineage)]
    for index, first, last in intersect_range(offsets, start, stop):
        shift = lineage[index][1] - offsets[index]
        runs.append((lineage[index][0], first + shift, last + shift))
    return Ancestry(tuple(runs), ancestry.history)


def insert_runs(ancestry: Ancestry, bounds: RunBounds) -> Ancestry:
    """Return that of an extent that also has new rows, which are at `bounds` in it."""
    if not ancestry.lineage or len(bounds) + len(ancestry.lineage) > MAX_RUN_COUNT:
        return NEW_ORIGIN
    origin, runs, row, rank = generate_id(), list[tuple[str, int, int]](), 0, 0
    for start, stop in bounds.reshape(-1, 2).tolist():
        runs += [*slice_ancestry(ancestry, rank, rank + start - row).lineage, (origin, start, stop)]
        row, rank = stop, rank + start - row
    row_count = sum(stop - start for _, start, stop in ancestry.lineage)
    return Ancestry((*runs, *slice_ancestry(ancestry, rank, row_count).lineage), ancestry.history)


def record_update(extent: Extent, ranks: NDArray[np.integer], field_ids: Iterable[str]) -> Ancestry:
    """`ranks` are the sorted indices among the live rows of those that changed."""
    bounds = find_runs(ranks)
    if len(bounds) > 2 * _MAX_UPDATED_RUN_COUNT:
        bounds = bounds[[0, -1]]
    edit = Edit(generate_id(), get_lineage(extent), tuple(field_ids), encode_runs(bounds))
    return _add_edit(list_edits(extent.history), edit, extent.row_count)


def record_delete(extent: Extent, ranks: NDArray[np.integer]) -> Ancestry:
    """`ranks` are the sorted indices among the live rows of those that are deleted."""
    if len(bounds := find_runs(ranks)) > 16 * MAX_HISTORY_BYTES:
        # These would not fit, and take long to compress.
        return NEW_ORIGIN
    edit = Edit(generate_id(), get_lineage(extent), None, encode_runs(bounds))
    return _add_edit(list_edits(extent.history), edit, extent.row_count - len(ranks))


def _add_edit(edits: Sequence[Edit], edit: Edit, row_count: int) -> Ancestry:
    return Ancestry(((edit.origin, 0, row_count),), encode_history([*edits, edit]))
