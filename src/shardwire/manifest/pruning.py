"""Finds the shards and extents whose bounds allow a filter to match."""

from collections.abc import Sequence
from functools import reduce
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from shardwire.encoding import Statistics
from shardwire.expressions import Filter
from shardwire.expressions.conditions import (
    And,
    ColumnTest,
    Condition,
    InRanges,
    IsNotNull,
    Not,
    Or,
)
from shardwire.manifest import bounds
from shardwire.manifest.bounds import BoundRecords
from shardwire.manifest.table import Manifest
from shardwire.model import Shard
from shardwire.subset import Subset

Mask = NDArray[np.bool_]


def list_excluded_shards(
    shards: Sequence[Shard],
    row_filter: Filter | None,
    subset: Subset | None = None,
    start_row: int = 0,
) -> frozenset[int]:
    """Return the indices of the shards whose bounds or row indices prove that no row matches."""
    offsets = list(accumulate((shard.row_count for shard in shards), initial=start_row))
    return frozenset(
        index
        for index, shard in enumerate(shards)
        if (subset is not None and not subset.may_select(offsets[index], offsets[index + 1]))
        or (row_filter is not None and not _may_match(shard, row_filter))
    )


def _may_match(shard: Shard, row_filter: Filter) -> bool:
    def get_column_statistics(column_index: int) -> Statistics:
        # One null in two rows stands for a column that may have both nulls and values.
        for index, minimum, maximum in shard.bounds:
            if index == column_index:
                return Statistics(2, 1, minimum, maximum, has_nan=False)
        return Statistics(2, 1, None, None, has_nan=True)

    return row_filter.may_match(get_column_statistics)


def select_extents(manifest: Manifest, row_filter: Filter | None) -> NDArray[np.int64]:
    """Return the sorted indices of the extents that may have a matching row."""
    if row_filter is None:
        return np.arange(len(manifest), dtype=np.int64)
    return np.flatnonzero(_find_outcome(manifest, row_filter.test, True))


def _find_outcome(manifest: Manifest, test: Condition, outcome: bool) -> Mask:
    """Return whether the two-valued `test` may have `outcome` on a row of each extent."""
    match test:
        case Not(operand):
            return _find_outcome(manifest, operand, not outcome)
        case And(operands) | Or(operands):
            needs_all = isinstance(test, And) == outcome
            masks = (_find_outcome(manifest, operand, outcome) for operand in operands)
            combine = np.logical_and if needs_all else np.logical_or
            return reduce(combine, masks, np.full(len(manifest), needs_all))
        case ColumnTest(column) | IsNotNull(column):
            records = manifest.get_bounds(column)
            if isinstance(test, InRanges):
                mask = _find_range_outcome(records, test, outcome)
            else:
                mask = np.full(len(manifest), outcome or not isinstance(test, IsNotNull))
            # Every test is false on a null.
            if outcome:
                mask &= records["flags"] & bounds.ONLY_NULL == 0
            else:
                mask |= records["flags"] & bounds.NO_NULL == 0
            return mask
    return np.ones(len(manifest), np.bool_)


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
