"""Text and JSON output. Results go to standard output, progress to standard error."""

from __future__ import annotations

import argparse
import json
import math
from contextlib import suppress
from itertools import count
from typing import TYPE_CHECKING

import msgspec

from shardwire.client.display import build_schema_table
from shardwire.client.display import format_bytes as format_bytes
from shardwire.client.display import format_table as format_table

if TYPE_CHECKING:
    import pyarrow as pa


def print_result(arguments: argparse.Namespace, value: object, text: str) -> None:
    """Print `value` (structs, dataclasses or built-in types) with --json, otherwise `text`."""
    if arguments.json:
        print_json(value)
    elif text:
        print(text, flush=True)


def print_json(value: object) -> None:
    print(msgspec.json.encode(value, enc_hook=str).decode(), flush=True)


def format_arrow_table(table: pa.Table) -> str:
    columns = [
        ["NULL" if value is None else value for value in list_values(column, " ")]
        for column in table.columns
    ]
    return format_table(table.column_names, zip(*columns, strict=True))


def list_json_rows(table: pa.Table) -> list[dict[str, object]]:
    keys: list[str] = []
    used_names = set(table.column_names)
    for name in table.column_names:
        suffixed_names = (key for n in count(1) if (key := f"{name}_{n}") not in used_names)
        keys.append(next(suffixed_names) if name in keys else name)
        used_names.add(keys[-1])
    rows = zip(*map(list_values, table.columns), strict=True)
    return [dict(zip(keys, map(_format_non_finite, row), strict=True)) for row in rows]


def _format_non_finite(value: object) -> object:
    """JSON has no NaN or infinity, and msgspec would print them as null."""
    if isinstance(value, list):
        return list(map(_format_non_finite, value))
    return json.dumps(value) if isinstance(value, float) and not math.isfinite(value) else value


def list_values(column: pa.ChunkedArray, time_separator: str = "T") -> list[object]:
    """Return Python values, or ISO 8601 text for the times that Python's types cannot hold."""
    import pyarrow as pa

    if not pa.types.is_temporal(column.type):
        return list(column.to_pylist())
    if getattr(column.type, "unit", None) != "ns":
        with suppress(OverflowError, ValueError):
            # Python would wrap the time 24:00, and msgspec rounds an offset that has seconds.
            column.validate(full=True)
            objects = list(column.to_pylist())
            has_zone = getattr(column.type, "tz", None)
            if not (has_zone and any(each and each.utcoffset().seconds % 60 for each in objects)):
                return objects
    from shardwire.expressions.calendar import format_durations

    values = column.combine_chunks()
    if pa.types.is_duration(column.type):
        return list(format_durations(values))
    return [text and text.replace(" ", time_separator) for text in _format_times(values)]


def _format_times(values: pa.Array) -> list[str | None]:
    import pyarrow as pa

    from shardwire.expressions.calendar import format_times

    if pa.types.is_time(values.type):
        return [_format_time_of_day(each) if each.is_valid else None for each in values]
    with suppress(pa.ArrowInvalid):
        return list(format_times(values).to_pylist())
    # Only NumPy formats years beyond the calendar's range, such as that of DuckDB's infinity.
    suffix = "Z" if getattr(values.type, "tz", None) else ""
    return [
        str(time).replace("T", " ") + suffix if scalar.is_valid else None
        for scalar, time in zip(values, values.to_numpy(zero_copy_only=False), strict=True)
    ]


def _format_time_of_day(time: pa.Scalar) -> str:
    digit_count = 3 * ("s", "ms", "us", "ns").index(time.type.unit)
    seconds, fraction = divmod(abs(time.value), 10**digit_count)
    text = f"{'-' * (time.value < 0)}{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
    return f"{text}.{fraction:0{digit_count}}" if digit_count else text


def format_schema(schema: pa.Schema) -> str:
    return build_schema_table(schema).format_text()
