"""Text and JSON output. Results go to standard output, progress to standard error."""

from __future__ import annotations

import argparse
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

import msgspec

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


def format_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [list(headers), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def format_arrow_table(table: pa.Table) -> str:
    columns = [
        ["NULL" if value is None else value for value in list_values(column, " ")]
        for column in table.columns
    ]
    return format_table(table.column_names, zip(*columns, strict=True))


def list_values(column: pa.ChunkedArray, time_separator: str = "T") -> list[object]:
    """Return Python values, or ISO 8601 text for the times that Python's types cannot hold."""
    import pyarrow as pa

    if not pa.types.is_temporal(column.type):
        return list(column.to_pylist())
    if getattr(column.type, "unit", None) != "ns":
        with suppress(OverflowError, ValueError):
            return list(column.to_pylist())
    from shardwire.expressions.calendar import format_durations, format_times

    values = column.combine_chunks()
    if pa.types.is_duration(column.type):
        return list(format_durations(values))
    texts = values.cast(pa.string()) if pa.types.is_time(column.type) else format_times(values)
    return [text and text.replace(" ", time_separator) for text in texts.to_pylist()]


def format_schema(schema: pa.Schema) -> str:
    return format_table(["COLUMN", "TYPE"], [(field.name, field.type) for field in schema])


def format_bytes(byte_count: float) -> str:
    for unit, size in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if byte_count >= size:
            return f"{byte_count / size:.1f} {unit}"
    return f"{byte_count:.0f} B"
