"""Finds the shards and extents whose bounds allow a filter to match."""

from collections.abc import Callable, Sequence
from functools import cache, partial, reduce
from itertools import accumulate, pairwise, takewhile
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardwire.expressions import Filter
from shardwire.expressions.conditions import (
    TRUE,
    And,
    ColumnTest,
    Condition,
    InRanges,
    InStrings,
    IsNotNull,
    MatchesPattern,
    Not,
    Or,
    SortsBefore,
)
from shardwire.manifest import bounds
from shardwire.manifest.bounds import BoundRecords
from shardwire.manifest.key_bounds import Prefixes
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Shard
from shardwire.model.subset import Subset

Mask = NDArray[np.bool_]


class _Bounds(NamedTuple):
    """The bounds of each of `size` extents or shards, by column."""

    size: int
    get_records: Callable[[int], BoundRecords]
    get_strings: Callable[[int], tuple[Prefixes, Prefixes]] | None = None


def list_excluded_shards(
    shards: Sequence[Shard],
    row_filter: Filter | None,
    subset: Subset | None = None,
    start_row: int = 0,
) -> frozenset[int]:
    """Return the indices of the shards whose bounds or row indices prove that no row matches."""
    offsets = list(accumulate((shard.row_count for shard in shards), initial=start_row))
    test = TRUE if row_filter is None else row_filter.test
    shard_bounds = _Bounds(len(shards), cache(partial(_get_shard_bounds, shards)))
    may_match = _find_outcome(shard_bounds, test, True)
    return frozenset(
        index
        for index, (start, stop) in enumerate(pairwise(offsets))
        if not may_match[index] or (subset is not None and not subset.may_select(start, stop))
    )


def _get_shard_bounds(shards: Sequence[Shard], column: int) -> BoundRecords:
    records = np.zeros(len(shards), bounds.BOUND_DTYPE)
    for position, shard in enumerate(shards):
        for index, minimum, maximum in shard.bounds:
            if index == column:
                flag = bounds.SIGNED_RANGE if minimum < 0 else bounds.UNSIGNED_RANGE
                words = np.array([minimum, maximum], bounds.RANGE_DTYPES[flag]).view(np.int64)
                records[position] = (column, flag, *words)
    return records


def select_extents(manifest: Manifest, row_filter: Filter | None) -> NDArray[np.int64]:
    """Return the sorted indices of the extents that may have a matching row."""
    if row_filter is None:
        return np.arange(len(manifest), dtype=np.int64)
    extent_bounds = _Bounds(len(manifest), manifest.get_bounds, manifest.get_string_bounds)
    return np.flatnonzero(_find_outcome(extent_bounds, row_filter.test, True))


def _find_outcome(source: _Bounds, test: Condition, outcome: bool) -> Mask:
    """Return whether the two-valued `test` may have `outcome` on a row of each extent or shard."""
    count = source.size
    match test:
        case Not(operand):
            return _find_outcome(source, operand, not outcome)
        case And(operands) | Or(operands):
            needs_all = isinstance(test, And) == outcome
            masks = (_find_outcome(source, operand, outcome) for operand in operands)
            combine = np.logical_and if needs_all else np.logical_or
            return reduce(combine, masks, np.full(count, needs_all))
        case ColumnTest(column) | IsNotNull(column):
            records = source.get_records(column)
            if isinstance(test, InRanges):
                mask = _find_range_outcome(records, test, outcome)
            elif source.get_strings and (records["flags"] & bounds.SORT_KEY).any():
                mask = _find_string_outcome(*source.get_strings(column), test, outcome)
            else:
                mask = np.full(count, outcome or not isinstance(test, IsNotNull))
            # Every test is false on a null.
            if outcome:
                mask &= records["flags"] & bounds.ONLY_NULL == 0
            else:
                mask |= records["flags"] & bounds.NO_NULL == 0
            return mask
    return np.ones(count, np.bool_)


def _find_string_outcome(lows: Prefixes, highs: Prefixes, test: Condition, outcome: bool) -> Mask:
    """Truncation keeps the order of strings, but can make them equal."""
    match test:
        case InStrings(values=values) if outcome:
            prefixes = np.sort(np.array(values, lows.dtype))
            return np.searchsorted(prefixes, highs, "right") > np.searchsorted(prefixes, lows)
        case SortsBefore(bound=bound):
            prefix = np.array(bound, lows.dtype)
            if not outcome:
                return highs >= prefix
            return lows < prefix if prefix.item() == bound else lows <= prefix
        case MatchesPattern(segments=segments, ignores_case=False) if outcome:
            start = b"".join(filter(None, takewhile(bool, segments[0])))
            first = np.array(start, lows.dtype)
            last = np.array(start.ljust(lows.itemsize, b"\xff"), lows.dtype)
            return np.asarray((highs >= first) & (lows <= last))
    return np.full(len(lows), outcome or not isinstance(test, IsNotNull))


def _find_range_outcome(records: BoundRecords, test: InRanges, outcome: bool) -> Mask:
    mask = np.ones(len(records), np.bool_)
    for flag, dtype in bounds.RANGE_DTYPES.items():
        has_range = records["flags"] & flag != 0
        if not has_range.any():
            continue
        ranges = list(test.ranges)
        if flag != bounds.FLOAT_RANGE:
            # The ranges of a decimal column can exceed 64 bits.
            least, greatest = np.iinfo(dtype).min, np.iinfo(dtype).max
            clipped = ((max(low, least), min(high, greatest)) for low, high in ranges)
            ranges = [(low, high) for low, high in clipped if low <= high]
        lows, highs = np.array(ranges, dtype).reshape(-1, 2).T
        minimum, maximum = records["minimum"].view(dtype), records["maximum"].view(dtype)
        if outcome:
            is_possible = np.searchsorted(lows, maximum, "right") > np.searchsorted(highs, minimum)
        else:
            is_possible = np.searchsorted(lows, minimum, "right") <= np.searchsorted(highs, maximum)
            is_possible |= records["flags"] & bounds.NO_NAN == 0
        mask &= is_possible | ~has_range
    return mask
