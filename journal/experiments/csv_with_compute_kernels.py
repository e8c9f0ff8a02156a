"""CSV text in the dialect of pyarrow's writer, which takes 2 microseconds for a UTC timestamp."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.model.schema import is_string_type

_TEXT = pa.large_string()


def format_header(schema: pa.Schema, delimiter: str) -> pa.Buffer:
    return format_rows(pa.record_batch([[name] for name in schema.names], schema.names), delimiter)


def format_rows(batch: pa.RecordBatch, delimiter: str) -> pa.Buffer:
    """Return one line for each row. Every string is quoted, and null is an empty field."""
    *fields, last_field = map(_format_column, batch.columns)
    fields.append(_join_strings([last_field, "\n"], null_handling="replace"))
    lines = _join_strings(fields, delimiter, null_handling="replace")
    return _get_text(lines)


def _format_column(column: pa.Array) -> pa.Array:
    data_type = column.type
    if pa.types.is_timestamp(data_type) and data_type.tz == "UTC":
        return _join_strings([column.view(pa.timestamp(data_type.unit)).cast(_TEXT), "Z"])
    strings = column.cast(_TEXT)
    if not is_string_type(data_type):
        return strings
    if ord('"') in np.frombuffer(_get_text(strings), np.uint8):
        strings = pc.replace_substring(strings, '"', '""')
    return _join_strings(['"', strings, '"'])


def _join_strings(
    parts: list[pa.Array | str], separator: str = "", null_handling: str = "emit_null"
) -> pa.Array:
    arguments = (pa.scalar(p, _TEXT) if isinstance(p, str) else p for p in [*parts, separator])
    return pc.binary_join_element_wise(*arguments, null_handling=null_handling)


def _get_text(strings: pa.Array) -> pa.Buffer:
    _, offsets, text = strings.buffers()
    start, stop = np.frombuffer(offsets, np.int64)[[strings.offset, strings.offset + len(strings)]]
    return text[start:stop] if start < stop else pa.py_buffer(b"")
