"""Finds the CSV text that Arrow's parser accepts but misreads."""

from collections.abc import Collection

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from shardwire.files.csv_chunks import wrap_bytes
from shardwire.files.csv_types import (
    IDENTIFIER_PATTERN,
    find_identifier,
    find_match,
    normalize_numbers,
)
from shardwire.files.float_checks import find_changed_whole_part, iterate_rounded_numbers
from shardwire.files.formats import CsvOptions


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
            or (pa.types.is_boolean(field.type) and field.name in inferred_names)
        }
        names = [field.name for field in self._fields.values()]
        self.text_options = csv.ConvertOptions(
            column_types=dict.fromkeys(schema.names, pa.binary()), include_columns=names
        )
        separators = rf"\r\n\x{ord(options.delimiter or ''):02x}"
        self._suspect_pattern = (
            rf'(^|[{separators}])["\s]*({IDENTIFIER_PATTERN})["\s]*[{separators}]'
        )
        if any(map(pa.types.is_floating, schema.types)):
            # A float64 holds every number of up to 15 digits, unless it is subnormal.
            point = rf"\x{ord(options.decimal_point):02x}"
            self._suspect_pattern += f"|[0-9{point}]{{16}}|[eE]-[0-9]{{3}}"
        # Maps the index of a float column to a value that it rounds.
        self.rounded_texts: dict[int, str] = {}

    def needs_check(self, chunk: bytes, values: pa.RecordBatch) -> bool:
        """Return whether a value may be misread. This saves a second parse of most chunks."""
        return bool(self._fields) and (
            any(_may_be_misread(values[index]) for index in self._fields)
            or pc.match_substring_regex(wrap_bytes(chunk), self._suspect_pattern).true_count > 0
        )

    def check_values(self, values: pa.RecordBatch, texts: pa.RecordBatch) -> None:
        """`texts` has the same rows as `values`, parsed with `text_options`."""
        for index, field in self._fields.items():
            if text := self._find_misread_text(index, values[index], texts[field.name]):
                raise ColumnValueError(index, f"{field.type} would change the value {text!r}")

    def _find_misread_text(self, index: int, values: pa.Array, texts: pa.Array) -> str | None:
        field = self._fields[index]
        if values.null_count:
            values, texts = values.drop_null(), texts.filter(values.is_valid())
        if field.name in self._inferred_names and (text := find_identifier(texts, field.type)):
            return text
        if pa.types.is_boolean(field.type):
            return None
        if pa.types.is_integer(field.type):
            return find_match(texts.filter(pc.less(values, pa.scalar(0, field.type))), "[xX]")
        if text := find_match(texts.filter(pc.is_inf(values.cast(pa.float64()))), "[0-9]"):
            return text
        texts = normalize_numbers(texts.view(pa.string()), self._options.decimal_point)
        if index not in self.rounded_texts and (
            number := next(iterate_rounded_numbers(texts, values), None)
        ):
            self.rounded_texts[index] = number.text
        return find_changed_whole_part(texts, values)


def _may_be_misread(values: pa.Array) -> bool:
    if values.type == pa.float64():
        return bool(pc.any(pc.is_inf(values)).as_py())
    return not pa.types.is_integer(values.type)
