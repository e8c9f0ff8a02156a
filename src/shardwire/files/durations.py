"""Reads durations as export, pandas and DuckDB write them to files."""

from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.model.conversion import convert_or_null
from shardwire.model.leaves import map_leaves

# Such as `-1 days +23:59:59.5`, `2 days` or `-25:00:00`. These digit counts cannot overflow.
_DURATION_PATTERN = (
    r"^(?:(?P<days>-?\d{1,13}) days? ?)?"
    r"(?:(?P<sign>[+-]?)(?P<hours>\d{1,13}):(?P<minutes>[0-5]\d):(?P<seconds>[0-5]\d)"
    r"(?:\.(?P<fraction>\d{1,9}))?)?$"
)
_SECONDS_PER_PART = {"hours": 3600, "minutes": 60, "seconds": 1}


def parse_durations(texts: pa.Array, target: pa.DataType) -> pa.Array:
    """Raise ValueError for other text, and if `target` cannot hold a value."""
    parts = pc.extract_regex(texts, _DURATION_PATTERN)

    def parse_part(name: str) -> pa.Array:
        return pc.ascii_lpad(pc.struct_field(parts, name), 1, "0").cast(pa.int64())

    signs = pc.if_else(pc.equal(pc.struct_field(parts, "sign"), "-"), -1, 1)
    seconds = pc.multiply(parse_part("days"), 86_400)
    for name, factor in _SECONDS_PER_PART.items():
        seconds = pc.add(seconds, pc.multiply(parse_part(name), pc.multiply(signs, factor)))
    fractions = pc.ascii_rpad(pc.struct_field(parts, "fraction"), 9, "0").cast(pa.int64())
    durations = pc.add_checked(
        convert_or_null(seconds.view(pa.duration("s")), target),
        convert_or_null(pc.multiply(fractions, signs).view(pa.duration("ns")), target),
    )
    counts = pc.if_else(pc.match_substring_regex(texts, r"^-?\d+$"), texts, None).cast(pa.int64())
    durations = pc.coalesce(durations, counts.view(target))
    if len(invalid := texts.filter(pc.or_(durations.is_null(), pc.equal(texts, "")))):
        raise ValueError(f"{target} cannot hold the value {invalid[0].as_py()!r}")
    return durations


def convert_intervals(batch: pa.RecordBatch, intervals: Mapping[str, list[bool]]) -> pa.RecordBatch:
    """`intervals` tells, by column, which leaves are Parquet's INTERVAL."""
    for name in intervals.keys() & batch.schema.names:
        column = _convert_column(batch[name], name, iter(intervals[name]))
        batch = batch.set_column(batch.schema.get_field_index(name), name, column)
    return batch


def _convert_column(column: pa.Array, name: str, flags: Iterator[bool]) -> pa.Array:
    return map_leaves(lambda leaf: _convert_leaf(leaf, name) if next(flags) else leaf, column)


def _convert_leaf(values: pa.Array, name: str) -> pa.Array:
    """Arrow reads an INTERVAL as bytes. A month has no length."""
    is_null = values.is_null().to_numpy(zero_copy_only=False)
    parts = np.frombuffer(values.buffers()[1] or b"", "<u4", 3 * len(values), 12 * values.offset)
    months, days, milliseconds = parts.reshape(-1, 3).T.astype(np.int64)
    if counts := months[(months != 0) & ~is_null].tolist():
        raise ValueError(f"column {name!r} has an interval of {counts[0]} months")
    return pa.array(86_400_000 * days + milliseconds, pa.duration("ms"), mask=is_null)
