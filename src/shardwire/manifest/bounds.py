"""Value ranges of extents and shards, copied from the block headers."""

from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardwire.encoding import Block, layout
from shardwire.encoding.tables import OFFSET, BlockTable
from shardwire.model.metadata import Bounds

# Records of BOUND_DTYPE. One with no flag says nothing about its column.
BoundRecords = NDArray[np.void]
BOUND_DTYPE = np.dtype([("column", "<u2"), ("flags", "u1"), ("minimum", "<i8"), ("maximum", "<i8")])

# At most one of the first three flags is set. It gives the type of the minimum and the maximum.
SIGNED_RANGE, UNSIGNED_RANGE, FLOAT_RANGE, NO_NAN, NO_NULL, ONLY_NULL = (1 << i for i in range(6))
# For a column of NaN and null, which has no other flag. Compaction rewrites extents without flags.
MEASURED = 1 << 6
# See shardwire.manifest.key_bounds.
SORT_KEY = 1 << 7
RANGE_DTYPES = {SIGNED_RANGE: "i8", UNSIGNED_RANGE: "u8", FLOAT_RANGE: "f8"}

MAX_EXTENT_COLUMN_COUNT = 32
# A shard's bounds are in the catalog.
MAX_SHARD_COLUMN_COUNT = 6


def measure_bounds(table: BlockTable) -> list[bytes]:
    """Return `Extent.bounds` for each extent. `table` has all columns, and must be verified."""
    results = []
    for offsets in table.entries[..., OFFSET]:
        columns = np.arange(len(offsets))
        if len(columns) > MAX_EXTENT_COLUMN_COUNT:
            priorities = _get_priority(table.memory[offsets + 8 * layout.KIND])
            columns = np.argsort(priorities, kind="stable")[:MAX_EXTENT_COLUMN_COUNT]
        blocks = {column: table.memory[offsets[column] :] for column in columns.tolist()}
        results.append(_encode_bounds(blocks))
    return results


def measure_block_bounds(blocks: Sequence[Block]) -> bytes:
    """Like measure_bounds, for the blocks of one extent."""
    return _encode_bounds(dict(enumerate(blocks)))


def _get_priority(kind: Any) -> Any:
    """Rows are more often ordered by a time or an integer than by a float. Strings come last."""
    return ((kind == layout.FLOAT) | (kind == layout.SCALED_FLOAT)) + 2 * (kind >= layout.STRING)


def _encode_bounds(blocks: Mapping[int, Block]) -> bytes:
    """For so few columns, NumPy would be slower, and would release the GIL several times."""
    headers = {column: layout.read_header(block) for column, block in blocks.items()}
    columns = sorted(headers, key=lambda column: _get_priority(headers[column][layout.KIND]))
    records = []
    for column in columns[:MAX_EXTENT_COLUMN_COUNT]:
        header = headers[column]
        limits = header[layout.MINIMUM], header[layout.MAXIMUM]
        range_flag = SIGNED_RANGE if header[layout.KIND] == layout.SIGNED else UNSIGNED_RANGE
        if header[layout.KIND] in (layout.FLOAT, layout.SCALED_FLOAT):
            width = header[layout.VALUE_BITS] // 8
            values = np.array(limits).astype(f"i{width}").view(f"f{width}")
            range_flag, limits = FLOAT_RANGE, values.astype(np.float64).view(np.int64).tolist()
        block_flags, null_count = header[layout.FLAGS], header[layout.NULL_COUNT]
        flags = (
            range_flag * (block_flags & layout.HAS_RANGE != 0)
            | NO_NAN * (block_flags & layout.HAS_NAN == 0)
            | NO_NULL * (null_count == 0)
            | ONLY_NULL * (null_count == header[layout.ROW_COUNT])
        )
        records.append((column, flags or MEASURED, *limits))
    return np.array(records, BOUND_DTYPE).tobytes()


def remap_bounds(bounds: bytes, sources: Sequence[int | None]) -> bytes:
    """Return `Extent.bounds` for the columns `sources`, in which None is a column of nulls."""
    columns = {source: column for column, source in enumerate(sources)}
    records = [
        (columns[source], flags, *limits)
        for source, flags, *limits in np.frombuffer(bounds, BOUND_DTYPE).tolist()
        if flags and source in columns
    ]
    # Compaction measures an extent that has no bounds.
    if records:
        added = (column for column, source in enumerate(sources) if source is None)
        records += [(column, NO_NAN | ONLY_NULL, 0, 0) for column in added]
    return np.array(records[:MAX_EXTENT_COLUMN_COUNT], BOUND_DTYPE).tobytes()


def update_bounds(bounds: bytes, blocks: Mapping[int, Block]) -> bytes:
    """Return `Extent.bounds` for an extent that has `blocks` in place of those columns."""
    records = np.frombuffer(bounds, BOUND_DTYPE).copy()
    for position, (column, flags, _, _) in enumerate(records.tolist()):
        if flags and column in blocks:
            records[position] = np.frombuffer(
                _encode_bounds({column: blocks[column]}), BOUND_DTYPE
            )[0]
            records["flags"][position] |= flags & SORT_KEY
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
