"""Value ranges of extents and shards, copied from the block headers."""

from collections.abc import Iterable, Sequence
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from shardwire.encoding import Block, layout
from shardwire.encoding.tables import OFFSET, BlockTable
from shardwire.model import Bounds

# Records of BOUND_DTYPE. One with no flag says nothing about its column.
BoundRecords = NDArray[np.void]
BOUND_DTYPE = np.dtype([("column", "<u2"), ("flags", "u1"), ("minimum", "<i8"), ("maximum", "<i8")])

# At most one of the first three flags is set. It gives the type of the minimum and the maximum.
SIGNED_RANGE, UNSIGNED_RANGE, FLOAT_RANGE, NO_NAN, NO_NULL, ONLY_NULL = (1 << i for i in range(6))
RANGE_DTYPES = {SIGNED_RANGE: "i8", UNSIGNED_RANGE: "u8", FLOAT_RANGE: "f8"}

MAX_EXTENT_COLUMN_COUNT = 32
# A shard's bounds are in the catalog.
MAX_SHARD_COLUMN_COUNT = 6


def measure_bounds(table: BlockTable) -> list[bytes]:
    """Return `Extent.bounds` for each extent. `table` has all columns, and must be verified."""
    offsets = table.entries[..., OFFSET, None] + np.arange(8 * layout.HEADER_WORDS)
    return list(map(_encode_bounds, table.memory[offsets].view(np.int64)))


def measure_block_bounds(blocks: Sequence[Block]) -> bytes:
    """Like measure_bounds, for the blocks of one extent."""
    return _encode_bounds(np.array(list(map(layout.read_header, blocks)), np.int64))


def _encode_bounds(headers: NDArray[np.int64]) -> bytes:
    kinds = headers[:, layout.KIND]
    is_float = (kinds == layout.FLOAT) | (kinds == layout.SCALED_FLOAT)
    # Rows are more often ordered by a time or an integer than by a float. Strings have no range.
    priorities = is_float + 2 * (kinds >= layout.STRING)
    columns = np.argsort(priorities, kind="stable")[:MAX_EXTENT_COLUMN_COUNT]
    headers, is_float = headers[columns], is_float[columns]
    ranges = headers[:, [layout.MINIMUM, layout.MAXIMUM]]
    for value_bits in set(headers[is_float, layout.VALUE_BITS].tolist()) - {64}:
        is_narrow, width = is_float & (headers[:, layout.VALUE_BITS] == value_bits), value_bits // 8
        values = ranges[is_narrow].astype(f"i{width}").view(f"f{width}")
        ranges[is_narrow] = values.astype(np.float64).view(np.int64)
    integer_flags = np.where(kinds[columns] == layout.SIGNED, SIGNED_RANGE, UNSIGNED_RANGE)
    block_flags, null_counts = headers[:, layout.FLAGS], headers[:, layout.NULL_COUNT]
    records = np.empty(len(columns), BOUND_DTYPE)
    records["column"] = columns
    records["minimum"], records["maximum"] = ranges.T
    records["flags"] = (
        np.where(is_float, FLOAT_RANGE, integer_flags) * (block_flags & layout.HAS_RANGE != 0)
        | NO_NAN * (block_flags & layout.HAS_NAN == 0)
        | NO_NULL * (null_counts == 0)
        | ONLY_NULL * (null_counts == headers[:, layout.ROW_COUNT])
    )
    return records.tobytes()


def select_column(records: BoundRecords, column: int) -> BoundRecords:
    """Return one record of `column` for each row of the two-dimensional `records`."""
    selected = np.zeros(len(records), BOUND_DTYPE)
    rows, positions = np.nonzero((records["column"] == column) & (records["flags"] != 0))
    selected[rows] = records[rows, positions]
    return selected


def summarize_bounds(records: BoundRecords) -> Bounds:
    """Return the ranges of the first integer columns that every row of `records` describes."""
    bounds: list[tuple[int, int, int]] = []
    for column in records["column"][0, :MAX_SHARD_COLUMN_COUNT].tolist():
        selected = select_column(records, column)
        selected = selected[selected["flags"] & ONLY_NULL == 0]
        for flag in (SIGNED_RANGE, UNSIGNED_RANGE):
            if len(selected) and (selected["flags"] & flag).all():
                minimum = selected["minimum"].view(RANGE_DTYPES[flag]).min()
                maximum = selected["maximum"].view(RANGE_DTYPES[flag]).max()
                bounds.append((column, int(minimum), int(maximum)))
    return tuple(bounds)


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
