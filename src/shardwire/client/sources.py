"""Converts what users pass to `write` into Arrow record batches."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa

from shardwire.arrays.compatibility import check_schemas_match
from shardwire.client.columns import CONVERSION_ERRORS, convert_column, is_time_column
from shardwire.client.dictionaries import list_dictionary_indices, record_dictionaries
from shardwire.client.streams import BatchCopier, consume_stream, forget_stream
from shardwire.errors import InvalidRequestError
from shardwire.schema import infer_vector_type, validate_schema


@dataclass(frozen=True)
class Source:
    schema: pa.Schema
    # A list if all rows are in memory, so that their size is known in advance.
    batches: list[pa.RecordBatch] | Iterator[pa.RecordBatch]
    # A low estimate of a stream's logical size. It allows larger, and so fewer, first extents.
    estimated_bytes: int = 0
    has_recorded_dictionaries: bool = False


def open_source(data: Any, is_append: bool = False) -> Source:
    source = data if isinstance(data, Source) else convert_data(data)
    schema, batches = source.schema, source.batches
    validate_schema(schema)
    if source.has_recorded_dictionaries or not list_dictionary_indices(schema):
        return source
    first = _find_first_batch(batches)
    if first is None:
        return source
    schema = record_dictionaries(schema, first, is_append) if first.schema == schema else schema
    batches = batches if isinstance(batches, list) else chain(iter([first]), batches)
    return Source(schema, batches, source.estimated_bytes, has_recorded_dictionaries=True)


def _find_first_batch(batches: Iterable[pa.RecordBatch]) -> pa.RecordBatch | None:
    """Return the first batch with rows, or else the last batch. A stream loses only empty ones."""
    batch = None
    for batch in batches:
        if batch.num_rows:
            break
    return batch


def _list_batches(table: pa.Table) -> list[pa.RecordBatch]:
    if table.num_rows or not all(column.num_chunks for column in table.columns):
        return list(table.to_batches())
    # `to_batches` would drop the empty chunks, and with them their dictionaries.
    return [pa.record_batch([column.chunk(0) for column in table.columns], schema=table.schema)]


def is_duckdb_result(data: Any) -> bool:
    return _get_package(type(data)) == "duckdb"


def _get_package(data_type: type) -> str:
    return data_type.__module__.partition(".")[0].lstrip("_")


def _is_data_frame(data: Any, package: str) -> bool:
    """Like isinstance, without importing `package`."""
    bases = type(data).__mro__
    return any(base.__name__ == "DataFrame" and _get_package(base) == package for base in bases)


def is_in_memory(data: Any) -> bool:
    """Return whether `data` is a table, whose conversion consumes nothing."""
    if isinstance(data, Mapping):
        return not any(isinstance(values, Iterator) for values in data.values())
    is_frame = _is_data_frame(data, "pandas") or _is_data_frame(data, "polars")
    return is_frame or isinstance(data, pa.Table | pa.RecordBatch)


def copy_source(source: Source, copier: BatchCopier) -> Source:
    """Copy the rows that are in memory. A stream copies each batch as it is read."""
    if not isinstance(source.batches, list):
        return source
    return replace(source, batches=list(map(copier.copy_batch, source.batches)))


def convert_data(data: Any) -> Source:
    try:
        if isinstance(data, Mapping):
            data = pa.table({name: convert_column(name, data[name]) for name in data})
        elif isinstance(data, pa.RecordBatch):
            data = pa.Table.from_batches([data])
        elif _is_data_frame(data, "pandas"):
            data = _convert_pandas_frame(data)
        elif _is_data_frame(data, "polars"):
            data = pa.table(data)
        if isinstance(data, pa.Table):
            return Source(data.schema, _list_batches(data))
        if hasattr(data, "__arrow_c_stream__"):
            # The C interface would turn the exceptions of a Python reader into ArrowInvalid.
            is_reader = isinstance(data, pa.RecordBatchReader)
            reader = data if is_reader else pa.RecordBatchReader.from_stream(data)
            return _convert_reader(reader)
    except CONVERSION_ERRORS as error:
        if "non-struct type" in str(error):
            raise InvalidRequestError(
                f"data is a single column ({type(data).__name__}): pass {{'column_name': data}}"
            ) from error
        raise InvalidRequestError(f"data cannot be converted to an Arrow table: {error}") from error
    return _convert_iterable(data)


def _convert_pandas_frame(frame: Any) -> pa.Table:
    # An unnamed integer index holds only row numbers, for example after a filter.
    is_positional = frame.index.names == [None] and frame.index.dtype.kind in "iu"
    table = pa.Table.from_pandas(frame, preserve_index=not is_positional)
    for index, (dtype, field) in enumerate(zip(frame.dtypes, table.schema, strict=False)):
        if (isinstance(dtype, np.dtype) and dtype.kind in "SU") or (
            dtype == np.object_ and is_time_column(table[index])
        ):
            column = convert_column(field.name, frame.iloc[:, index])
            table = table.set_column(index, field.name, column)
        # pandas holds a vector as one NumPy array per row, for which Arrow infers a list.
        elif pa.types.is_list(field.type) and isinstance(
            next(iter(frame.iloc[:, index].dropna()), None), np.ndarray
        ):
            vector_type = infer_vector_type(table[index].combine_chunks())
            table = table.set_column(index, field.name, table[index].cast(vector_type))
    return table


def _convert_reader(reader: pa.RecordBatchReader) -> Source:
    schema, copier = reader.schema, BatchCopier()

    def copy_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
        check_schemas_match(schema, batch.schema, "the reader")
        return copier.copy_batch(batch)

    return Source(schema, map(copy_batch, consume_stream(reader)))


def _convert_iterable(data: Any) -> Source:
    parts = consume_stream(data if isinstance(data, Iterable) else ())
    first_part = next(parts, None)
    if not isinstance(first_part, Mapping) and not hasattr(first_part, "__arrow_c_stream__"):
        raise InvalidRequestError(
            "data must be an Arrow table or stream, a dict of arrays, or a non-empty iterable of "
            f"those; got {type(data).__name__}"
        )
    copier = BatchCopier()

    def convert_part(part: Any) -> Source:
        # A list has no producer that could overwrite an item.
        source = convert_data(part)
        return source if isinstance(data, list | tuple) else copy_source(source, copier)

    first = convert_part(first_part)
    schema = first.schema

    def iterate_later_batches() -> Iterator[pa.RecordBatch]:
        for source in map(convert_part, parts):
            check_schemas_match(schema, source.schema, "the first batch")
            yield from source.batches
        # An exhausted iterator is refused as empty, unless it can restart.
        forget_stream(data)

    return Source(schema, chain(iter(first.batches), iterate_later_batches()))
