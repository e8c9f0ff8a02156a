"""Text and JSON output. Results go to standard output, progress to standard error."""

from __future__ import annotations

import argparse
from collections.abc import Iterable, Sequence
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
        ["NULL" if value is None else value for value in column.to_pylist()]
        for column in table.columns
    ]
    return format_table(table.column_names, zip(*columns, strict=True))


def format_schema(schema: pa.Schema) -> str:
    return format_table(["COLUMN", "TYPE"], [(field.name, field.type) for field in schema])


def format_bytes(byte_count: float) -> str:
    for unit, size in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if byte_count >= size:
            return f"{byte_count / size:.1f} {unit}"
    return f"{byte_count:.0f} B"
