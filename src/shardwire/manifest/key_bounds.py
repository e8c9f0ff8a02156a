"""The bounds of an extent's first sort key, which it has whatever the column's type and index.

They are the first records of `Extent.bounds`, and have the flag SORT_KEY. Those of strings are the
first bytes of the minimum and the maximum, padded with zeros, as a big-endian word in each record.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import BlockReducer, BlockTable, Reduction, Value, list_blocks
from shardwire.manifest import bounds
from shardwire.manifest.bounds import BOUND_DTYPE, SORT_KEY, BoundRecords
from shardwire.model.schema import has_string_blocks

STRING_BOUND_BYTES = 64
_RECORD_COUNT = STRING_BOUND_BYTES // 8
# No other record has both of the last two flags.
_STRING_FLAGS = SORT_KEY | bounds.MEASURED | bounds.NO_NAN
_SHARED_FLAGS = bounds.NO_NAN | bounds.NO_NULL

# NumPy compares these as if they were padded with zeros.
Prefixes = NDArray[np.bytes_]


def measure_key_bounds(table: BlockTable, schema: pa.Schema, column: int) -> list[bytes]:
    """Like bounds.measure_bounds, for extents that are sorted by `column`."""
    keys = BlockTable(table.memory, table.entries[:, [column]])
    data_type = schema.field(column).type
    extremes: Sequence[Value] = [None] * (2 * len(table.entries))
    if has_string_blocks(data_type):
        reducer = BlockReducer([Reduction(name, 0, data_type) for name in ("min", "max")])
        extremes = reducer.reduce_blocks(keys, lambda extent, index: None)
    results = []
    for extent, others in enumerate(bounds.measure_bounds(table)):
        records = _decode_records(bounds.measure_block_bounds(list_blocks(keys, extent))).copy()
        records["column"] = column
        records["flags"] |= SORT_KEY
        low, high = extremes[2 * extent : 2 * extent + 2]
        if isinstance(low, bytes) and isinstance(high, bytes):
            records = records.repeat(_RECORD_COUNT)
            records["flags"] |= _STRING_FLAGS
            for field, value in (("minimum", low), ("maximum", high)):
                records[field] = np.array([value], f"S{STRING_BOUND_BYTES}").view(">i8")
        results.append(_prepend_records(records, others))
    return results


def inherit_key_bounds(measured: bytes, sources: Sequence[bytes]) -> bytes:
    """Add to `measured` the key bounds of the extents from which all its rows come."""
    parts = [each[each["flags"] & SORT_KEY != 0] for each in map(_decode_records, sources)]
    if not all(map(len, parts)) or len({part["column"][0] for part in parts}) > 1:
        return measured
    shared_flags = np.bitwise_and.reduce([part["flags"][0] for part in parts]) & _SHARED_FLAGS
    parts = [part for part in parts if not part["flags"][0] & bounds.ONLY_NULL] or parts
    if len({(len(part), int(part["flags"][0]) & ~_SHARED_FLAGS) for part in parts}) > 1:
        return measured
    merged, flags = parts[0], int(parts[0]["flags"][0])
    dtype = next((each for flag, each in bounds.RANGE_DTYPES.items() if flags & flag), "u8")
    for field, choose in (("minimum", min), ("maximum", max)):
        words = choose(part[field].view(dtype).tolist() for part in parts)
        merged[field] = np.array(words, dtype).view(np.int64)
    merged["flags"] = flags & ~_SHARED_FLAGS | shared_flags
    return _prepend_records(merged, measured)


def select_string_bounds(records: BoundRecords, column: int) -> tuple[Prefixes, Prefixes]:
    """Return the lowest and the highest prefix for each row of the two-dimensional `records`."""
    limits = np.zeros((2, len(records), _RECORD_COUNT), ">i8")
    limits[1] = -1
    if (first := records[:, :_RECORD_COUNT]).shape[1] == _RECORD_COUNT:
        is_key = (first["column"] == column) & (first["flags"] & _STRING_FLAGS == _STRING_FLAGS)
        rows = is_key.all(axis=1)
        limits[:, rows] = first["minimum"][rows], first["maximum"][rows]
    lows, highs = limits.view(f"S{STRING_BOUND_BYTES}")[..., 0]
    return lows, highs


def _decode_records(data: bytes) -> BoundRecords:
    return np.frombuffer(data, BOUND_DTYPE)


def _prepend_records(key_records: BoundRecords, others: bytes) -> bytes:
    records = _decode_records(others)
    records = records[records["column"] != key_records["column"][0]]
    kept_count = bounds.MAX_EXTENT_COLUMN_COUNT - len(key_records)
    return b"".join([key_records.tobytes(), records[:kept_count].tobytes()])
