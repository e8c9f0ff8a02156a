"""Finds the CSV text that Arrow's parser accepts but misreads."""

import re
from codecs import BOM_UTF8
from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from shardwire.files.csv_types import IDENTIFIER_PATTERN, find_identifier, find_match
from shardwire.files.formats import CsvOptions

_NO_FOUR_DIGITS_PATTERN = "^([0-9]{0,3}[^0-9])*[0-9]{0,3}$"


class QuoteError(Exception):
    """The quotes are malformed, so the parser would merge rows or drop characters."""


class ColumnValueError(Exception):
    def __init__(self, column_index: int, description: str) -> None:
        super().__init__(description)
        self.column_index = column_index


class CsvChecker:
    """Compares parsed values with their text. `options.delimiter` must be set."""

    def __init__(
        self, schema: pa.Schema, inferred_names: Collection[str], options: CsvOptions
    ) -> None:
        self._options = options
        self._inferred_names = inferred_names
        self._fields = {
            index: field
            for index, field in enumerate(schema)
            if pa.types.is_integer(field.type)
            or pa.types.is_floating(field.type)
            or (pa.types.is_timestamp(field.type) and options.timestamp_formats)
        }
        names = [field.name for field in self._fields.values()]
        self.text_options = csv.ConvertOptions(
            column_types=dict.fromkeys(schema.names, pa.binary()), include_columns=names
        )
        separators = rf"\r\n\x{ord(options.delimiter or ''):02x}"
        quoted = '"([^"]|"")*"'
        values = f'(({quoted} *|[^"{separators}][^{separators}]*|)[{separators}])*'
        self._valid_values_pattern = f"{values}+".encode()
        self._quote_error_pattern = f'^{values}{quoted}([^" {separators}]| +[^ {separators}])'
        self._identifier_pattern, self._long_fraction_pattern = (
            rf'(^|[{separators}])["\s]*({pattern})["\s]*[{separators}]'
            for pattern in (IDENTIFIER_PATTERN, _get_long_fraction_pattern(options.decimal_point))
        )
        # For each column that was inferred to be float64, a value that it rounds.
        self.rounded_texts: dict[str, str | None] = {
            field.name: None
            for field in schema
            if pa.types.is_floating(field.type) and field.name in inferred_names
        }

    def search_chunk(self, chunk: bytes, skip_rows: int) -> bool:
        """Check the quotes, and return whether a value may be an identifier or be rounded.

        `chunk` starts with a row, and may end inside one. Most chunks take a single search.
        """
        chunk = chunk.removeprefix(BOM_UTF8)
        if skip_rows:
            chunk = re.split(rb"\r\n?|\n", chunk, maxsplit=skip_rows)[-1]
        patterns = [self._identifier_pattern] if self._fields else []
        if None in self.rounded_texts.values():
            patterns.append(self._long_fraction_pattern)
        checks_quotes = self._options.has_quoting and not self._options.escape_character
        if checks_quotes and b'"' in chunk:
            patterns.append(self._quote_error_pattern)
        has_match = bool(patterns) and _search_bytes("|".join(patterns), chunk)
        if has_match and checks_quotes and _search_bytes(self._quote_error_pattern, chunk):
            rest = re.sub(self._valid_values_pattern, b"", chunk, count=1)
            excerpt = rest[:60].decode(errors="replace")
            raise QuoteError(f"text follows the closing quote of the value at {excerpt!r}")
        return has_match

    def has_suspect_values(self, values: pa.Table) -> bool:
        return any(_may_be_misread(values[index]) for index in self._fields)

    def check_values(self, values: pa.Table, texts: pa.Table) -> None:
        """`texts` has the same rows as `values`, parsed with `text_options`."""
        for index, field in self._fields.items():
            if text := self._find_misread_text(field, values[index], texts[field.name]):
                raise ColumnValueError(index, f"{field.type} would change the value {text!r}")
            if self.rounded_texts.get(field.name, "") is None:
                pattern = _get_long_fraction_pattern(self._options.decimal_point)
                if text := find_match(texts[field.name], rf"^\s*{pattern}\s*$"):
                    self.rounded_texts[field.name] = text

    def _find_misread_text(self, field: pa.Field, values: pa.Array, texts: pa.Array) -> str | None:
        if pa.types.is_timestamp(field.type):
            # The C library reads a two-digit year for %Y as a year of the first century.
            years = pc.year(values.cast(pa.timestamp(field.type.unit)))
            return find_match(texts.filter(pc.less(years, 1000)), _NO_FOUR_DIGITS_PATTERN)
        if field.name in self._inferred_names and (text := find_identifier(texts, field.type)):
            return text
        if pa.types.is_floating(field.type):
            return find_match(texts.filter(pc.is_inf(values)), "[0-9]")
        return find_match(texts.filter(pc.less(values, pa.scalar(0, field.type))), "[xX]")


def _get_long_fraction_pattern(decimal_point: str) -> str:
    """Match a number with more digits than a float64 has."""
    point = rf"\x{{{ord(decimal_point):x}}}"
    return rf"[+-]?[0{point}]*[1-9][0-9{point}]{{17,}}[1-9]0*"


def _may_be_misread(values: pa.ChunkedArray) -> bool:
    if pa.types.is_floating(values.type):
        return bool(pc.any(pc.is_inf(values)).as_py())
    return bool(pa.types.is_timestamp(values.type))


def _search_bytes(pattern: str, data: bytes) -> bool:
    """Unlike `re`, Arrow's engine takes linear time and releases the GIL."""
    buffers = [None, pa.py_buffer(np.array([0, len(data)], np.int64)), pa.py_buffer(data)]
    array = pa.Array.from_buffers(pa.large_binary(), 1, buffers)
    return bool(pc.match_substring_regex(array, pattern).true_count)
