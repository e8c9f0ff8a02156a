"""Value ranges in a shard's catalog record, with which a filter skips the shard without a call.

They cover the first few integer, time and decimal columns, so a record stays small.
"""

from collections.abc import Iterable, Sequence
from functools import reduce
from itertools import islice

from shardwire.encoding import Block, Statistics, get_statistics
from shardwire.expressions import Filter
from shardwire.model import Bounds, Shard

_MAX_COLUMN_COUNT = 6


def measure_bounds(blocks: Sequence[Block]) -> Bounds:
    """Return the bounds of one extent."""
    bounds = (
        (index, minimum, maximum)
        for index, (_, _, minimum, maximum, _) in enumerate(map(get_statistics, blocks))
        if isinstance(minimum, int) and isinstance(maximum, int)
        # MessagePack has no integers outside this range.
        if minimum >= -(2**63) and maximum < 2**64
    )
    return tuple(islice(bounds, _MAX_COLUMN_COUNT))


def merge_bounds(parts: Iterable[Bounds]) -> Bounds:
    """Return bounds that cover all parts, for the columns that every part covers."""

    def merge_pair(left: Bounds, right: Bounds) -> Bounds:
        ranges = {index: (minimum, maximum) for index, minimum, maximum in right}
        return tuple(
            (index, min(minimum, ranges[index][0]), max(maximum, ranges[index][1]))
            for index, minimum, maximum in left
            if index in ranges
        )

    iterator = iter(parts)
    return reduce(merge_pair, iterator, next(iterator, ()))


def list_excluded_shards(shards: Sequence[Shard], row_filter: Filter | None) -> frozenset[int]:
    """Return the indices of the shards whose bounds prove that no row matches."""
    if row_filter is None:
        return frozenset()
    return frozenset(i for i, shard in enumerate(shards) if not _may_match(shard, row_filter))


def _may_match(shard: Shard, row_filter: Filter) -> bool:
    def get_column_statistics(column_index: int) -> Statistics:
        # One null in two rows stands for a column that may have both nulls and values.
        for index, minimum, maximum in shard.bounds:
            if index == column_index:
                return Statistics(2, 1, minimum, maximum, has_nan=False)
        return Statistics(2, 1, None, None, has_nan=True)

    return row_filter.may_match(get_column_statistics)
