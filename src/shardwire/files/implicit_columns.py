"""Columns that a file has only in its path or its metadata."""

import json
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyarrow as pa

from shardwire.schema import is_string_type

_PARTITION_PATTERN = re.compile(r"([^=]+)=(.*)")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def read_partitions(paths: Sequence[Path], array_schema: pa.Schema | None) -> dict[str, pa.Array]:
    """Return the Hive partition columns, such as `site=north/`, with one value for each path."""
    rows = []
    for path in paths:
        matches = takewhile(bool, map(_PARTITION_PATTERN.fullmatch, reversed(path.parent.parts)))
        pairs = [(unquote(match[1]), unquote(match[2])) for match in matches if match]
        rows.append({key: None if text == _NULL_PARTITION else text for key, text in pairs[::-1]})
    columns = {}
    for name in dict.fromkeys(name for row in rows for name in row):
        texts = pa.array([row.get(name) for row in rows], pa.string())
        if array_schema is None:
            columns[name] = _convert_partition_values(texts)
        elif name in array_schema.names:
            data_type = array_schema.field(name).type
            columns[name] = texts if is_string_type(data_type) else texts.cast(data_type)
    return columns


def _convert_partition_values(texts: pa.Array) -> pa.Array:
    for data_type in (pa.int64(), pa.date32(), pa.bool_()):
        with suppress(pa.ArrowInvalid):
            values = texts.cast(data_type)
            if values.cast(pa.string()) == texts and texts.null_count < len(texts):
                return values
    return texts


def find_range_index(schema: pa.Schema) -> tuple[str, range] | None:
    """Return the name and the values of a named pandas RangeIndex."""
    with suppress(ValueError, LookupError, TypeError):
        [index] = schema.pandas_metadata["index_columns"]
        if index["name"] is not None and str(index["name"]) not in schema.names:
            return str(index["name"]), range(index["start"], index["stop"], index["step"])
    return None


def list_row_number_columns(schema: pa.Schema) -> list[str]:
    """Return the column of an unnamed integer pandas index, which `Client.write` omits."""
    with suppress(ValueError, LookupError, TypeError):
        [name] = schema.pandas_metadata["index_columns"]
        if name == "__index_level_0__" and pa.types.is_integer(schema.field(name).type):
            return [name]
    return []


def add_index_field(schema: pa.Schema, name: str) -> pa.Schema:
    """Append the column `name`, and tell pandas that it is the index."""
    metadata = schema.pandas_metadata
    types = {"pandas_type": "int64", "numpy_type": "int64", "metadata": None}
    metadata["columns"].append({"name": name, "field_name": name, **types})
    metadata["index_columns"] = [name]
    schema = schema.append(pa.field(name, pa.int64()))
    return schema.with_metadata(schema.metadata | {b"pandas": json.dumps(metadata)})


def add_columns(
    batches: Iterable[pa.RecordBatch],
    constants: dict[str, pa.Scalar],
    counters: dict[str, Iterator[int]],
) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        for name, counter in counters.items():
            batch = batch.append_column(name, pa.array(np.fromiter(counter, np.int64, len(batch))))
        for name, value in constants.items():
            batch = batch.append_column(name, pa.repeat(value, len(batch)))
        yield batch
