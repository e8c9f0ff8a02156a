"""Converts what users pass to `write` into Arrow record batches."""

import json
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain
from typing import Any

import pyarrow as pa

from shardwire.arrays.compatibility import check_schemas_match, get_plain_form
from shardwire.client.arguments import RangeIndexOption
from shardwire.client.columns import (
    CONVERSION_ERRORS,
    collect_values,
    convert_column,
    get_package,
    has_arrow_form,
    has_base_class,
    remove_added_keys,
)
from shardwire.client.duckdb_checks import check_duckdb_batches
from shardwire.client.lazy_sources import (
    is_arrow_dataset,
    is_lazy_frame,
    iterate_frames,
    open_dataset,
)
from shardwire.client.legacy_calendar import CalendarConverter
from shardwire.client.range_labels import RangeLabeler, resolve_range_schema
from shardwire.client.streams import (
    BatchCopier,
    consume_stream,
    forget_stream,
)
from shardwire.errors import InvalidRequestError
from shardwire.model.leaves import cast_array
from shardwire.model.schema import is_nested_type, replace_json_types, validate_schema


@dataclass(frozen=True)
class Source:
    schema: pa.Schema
    # A list if all rows are in memory, so that their size is known in advance.
    batches: list[pa.RecordBatch] | Iterator[pa.RecordBatch]
    # A low estimate of a stream's logical size. It allows larger, and so fewer, first extents.
    estimated_bytes: int = 0
    # Whether null, decimal and nested columns got their types from these rows' Python objects.
    has_inferred_types: bool = False
    # Those objects, by column name.
    objects: Mapping[str, Any] | None = None


# An iterable without items. `align_types` gives it any schema.
EMPTY_SOURCE = Source(pa.schema([]), [], has_inferred_types=True)


def align_types(source: Source, schema: pa.Schema | None) -> Source:
    """Replace inferred types by those of `schema`, where that changes no value."""
    if not source.has_inferred_types or schema is None:
        return source
    if source is EMPTY_SOURCE:
        return Source(schema, [])
    table = pa.Table.from_batches(source.batches, source.schema)
    expected_fields = {field.name: field for field in schema}
    for index, field in enumerate(source.schema):
        expected = expected_fields.get(field.name, field)
        is_decimal = pa.types.is_decimal(field.type) and pa.types.is_decimal(expected.type)
        types = field.type, expected.type
        is_nested = all(t.num_fields for t in types) and any(map(is_nested_type, types))
        if get_plain_form(field.type) == get_plain_form(expected.type):
            continue
        if field.type == pa.null():
            table = table.set_column(
                index, expected.with_nullable(True), pa.nulls(len(table), expected.type)
            )
        elif is_decimal or is_nested:
            # Unlike a cast, this detects every overflow. The schema check then names the column.
            with suppress(pa.ArrowInvalid, pa.ArrowTypeError, OverflowError):
                values = table[index].to_pylist()
                if isinstance(objects := (source.objects or {}).get(field.name), Iterable):
                    values = list(map(remove_added_keys, values, objects))
                column = pa.array(values, expected.type)
                if not (is_decimal or _has_same_objects(values, column.to_pylist())):
                    continue
                table = table.set_column(index, field.with_type(expected.type), column)
    return Source(table.schema, _list_batches(table))


def _has_same_objects(given: Any, stored: Any) -> bool:
    """Arrow truncates floats and times, and drops unknown keys. It may add keys, or make a map."""
    if isinstance(given, dict) and isinstance(stored, dict | list):
        stored = dict(stored)
        return all(key in stored and _has_same_objects(v, stored[key]) for key, v in given.items())
    if isinstance(given, list | tuple) and isinstance(stored, list | tuple):
        return len(given) == len(stored) and all(map(_has_same_objects, given, stored))
    return bool(given == stored or (given != given and stored != stored))


def open_source(
    data: Any, expected: pa.Schema | None = None, range_index: RangeIndexOption = None
) -> Source:
    source = (
        data
        if isinstance(data, Source)
        else convert_data(data, may_be_empty=True, expected=expected, range_index=range_index)
    )
    source = align_types(source, expected)
    if source is not EMPTY_SOURCE:
        validate_schema(source.schema)
    return source


def require_schema(source: Source) -> pa.Schema:
    if source is EMPTY_SOURCE:
        raise _build_type_error("an iterable without items, and so without a schema")
    return source.schema


def _build_type_error(actual: str) -> InvalidRequestError:
    return InvalidRequestError(
        "data must be an Arrow table, stream or dataset, a data frame, a dict of arrays, or a "
        f"non-empty iterable of those; got {actual}"
    )


def _list_batches(table: pa.Table) -> list[pa.RecordBatch]:
    if table.num_rows or not all(column.num_chunks for column in table.columns):
        return list(table.to_batches())
    # `to_batches` would drop the empty chunks, and with them their dictionaries.
    return [pa.record_batch([column.chunk(0) for column in table.columns], schema=table.schema)]


def is_duckdb_result(data: Any) -> bool:
    return get_package(type(data)) == "duckdb"


def _is_data_frame(data: Any, package: str) -> bool:
    return has_base_class(data, package, "DataFrame")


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


def convert_data(
    data: Any,
    *,
    may_be_empty: bool = False,
    expected: pa.Schema | None = None,
    range_index: RangeIndexOption = None,
) -> Source:
    labeler = RangeLabeler(range_index)
    source = _convert_input(data, may_be_empty, expected, labeler)
    if isinstance(source.batches, list):
        labeler.check_complete()
    if isinstance(source.batches, list) or range_index != "column":
        return source
    return replace(source, batches=labeler.check_stream(source.batches))


def _resolve_ranges(source: Source, labeler: RangeLabeler) -> Source:
    schema = resolve_range_schema(source.schema, labeler.range_index)
    if len(schema) == len(source.schema):
        return replace(source, schema=schema)
    batches = labeler.label_batches(source.batches, source.schema)
    return Source(schema, list(batches) if isinstance(source.batches, list) else batches)


def _replace_json_columns(batch: pa.RecordBatch) -> pa.RecordBatch:
    schema = replace_json_types(batch.schema)
    return pa.record_batch(list(map(cast_array, batch.columns, schema.types)), schema=schema)


def _convert_json_columns(source: Source) -> Source:
    if (schema := replace_json_types(source.schema)) == source.schema:
        return source
    batches = map(_replace_json_columns, source.batches)
    is_list = isinstance(source.batches, list)
    return replace(source, schema=schema, batches=list(batches) if is_list else batches)


def _convert_input(
    data: Any, may_be_empty: bool, expected: pa.Schema | None, labeler: RangeLabeler
) -> Source:
    objects = None
    try:
        if isinstance(data, Mapping):
            objects = {name: collect_values(data[name]) for name in data}
            data = pa.table({name: convert_column(name, objects[name]) for name in objects})
        elif isinstance(data, pa.RecordBatch):
            data = pa.Table.from_batches([data])
        elif _is_data_frame(data, "pandas"):
            data, objects = _convert_pandas_frame(data)
        elif _is_data_frame(data, "polars"):
            data = _convert_polars_frame(data)
        elif isinstance(data, pa.ChunkedArray) or has_base_class(data, "polars", "Series"):
            data = _flatten_struct_column(data)
        elif is_arrow_dataset(data):
            data = open_dataset(data)
        elif is_lazy_frame(data):
            data = iterate_frames(data)
        if isinstance(data, pa.Table):
            types = data.schema.types if objects else []
            is_inferred = any(
                t == pa.null() or pa.types.is_decimal(t) or t.num_fields for t in types
            )
            calendar = CalendarConverter(data.schema)
            batches = list(calendar.convert_batches(_list_batches(data)))
            source = Source(
                calendar.schema, batches, has_inferred_types=is_inferred, objects=objects
            )
            return _resolve_ranges(_convert_json_columns(source), labeler)
        if hasattr(data, "__arrow_c_stream__"):
            return _resolve_ranges(_convert_json_columns(_convert_stream(data)), labeler)
    except CONVERSION_ERRORS as error:
        if "non-struct type" in str(error):
            raise InvalidRequestError(
                f"data is a single column ({type(data).__name__}): pass {{'column_name': data}}"
            ) from error
        raise InvalidRequestError(f"data cannot be converted to an Arrow table: {error}") from error
    return _convert_iterable(data, may_be_empty, expected, labeler)


def _flatten_struct_column(data: Any) -> Any:
    """The C stream interface cannot import structs with nulls or an offset as batches."""
    column = convert_column("data", data)
    if not pa.types.is_struct(column.type):
        return data
    fields = [field.with_nullable(field.nullable or column.null_count > 0) for field in column.type]
    return pa.table(column.flatten(), schema=pa.schema(fields))


def _convert_pandas_frame(frame: Any) -> tuple[pa.Table, dict[str, Any]]:
    """Return also the series of each column."""
    # An unnamed integer index holds only row numbers, for example after a filter.
    is_positional = frame.index.names == [None] and frame.index.dtype.kind in "iu"
    schema = pa.Table.from_pandas(frame.iloc[:0], preserve_index=not is_positional).schema
    levels = map(frame.index.get_level_values, range(0 if is_positional else frame.index.nlevels))
    series = [*(values for _, values in frame.items()), *levels]
    columns = list(map(convert_column, schema.names, series))
    metadata = schema.pandas_metadata
    for entry, column in zip(metadata["columns"], columns, strict=True):
        # Without rows, Arrow could not infer the type of objects.
        if entry["pandas_type"] == "empty":
            entry["pandas_type"] = pa.pandas_compat.get_logical_type(column.type)
        if entry["numpy_type"].endswith("[pyarrow]") and not _is_dtype_name(entry["numpy_type"]):
            entry["numpy_type"] = "object"
    if frame.columns.inferred_type != "string":
        metadata["column_indexes"] = _describe_labels(frame)
    table = pa.table(columns, names=schema.names, metadata={"pandas": json.dumps(metadata)})
    return table, dict(zip(schema.names, series, strict=True))


def _is_dtype_name(name: str) -> bool:
    try:
        sys.modules["pandas"].api.types.pandas_dtype(name)
    except (TypeError, NotImplementedError):
        return False
    return True


def _describe_labels(frame: Any) -> list[Any]:
    """Return the metadata that restores the column labels. Those that Arrow cannot stay text."""
    with suppress(Exception):
        table = pa.Table.from_pandas(type(frame)(columns=frame.columns, dtype="int8"))
        labels = table.to_pandas().columns, frame.columns
        # A level of mixed types comes back as text, which still keeps the other levels.
        actual, expected = (each.to_frame(index=False).astype(str) for each in labels)
        if labels[0].equals(labels[1]) or (actual.to_numpy() == expected.to_numpy()).all():
            return list(table.schema.pandas_metadata["column_indexes"])
    return []


def _convert_polars_frame(frame: Any) -> pa.Table:
    names = [name for name, dtype in frame.schema.items() if not has_arrow_form(dtype)]
    if not names:
        return pa.table(frame)
    columns = {name: convert_column(name, frame[name]) for name in frame.columns}
    typed_frame = type(frame)([series for series in frame if series.name not in names])
    # The fields have the metadata of Enum and Categorical columns.
    fields = {field.name: field for field in pa.table(typed_frame).schema}
    fields |= {name: pa.field(name, columns[name].type) for name in names}
    return pa.table(columns, pa.schema([fields[name] for name in columns]))


def _convert_stream(data: Any) -> Source:
    # The C interface would turn the exceptions of a Python reader into ArrowInvalid.
    is_reader = isinstance(data, pa.RecordBatchReader)
    reader = data if is_reader else pa.RecordBatchReader.from_stream(data)
    schema, copier = reader.schema, BatchCopier()
    for field in schema if get_package(type(data)) == "polars" else ():
        if pa.types.is_fixed_size_binary(field.type):
            raise InvalidRequestError(
                f"column {field.name!r} has the Polars type Object, which a stream exports as "
                "memory addresses: pass a DataFrame or an iterable of them"
            )

    def copy_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
        check_schemas_match(schema, batch.schema, "the reader")
        return copier.copy_batch(batch)

    calendar = CalendarConverter(schema)
    batches = calendar.convert_batches(map(copy_batch, consume_stream(data, reader)))
    return Source(
        calendar.schema, check_duckdb_batches(data, batches) if is_duckdb_result(data) else batches
    )


def _convert_iterable(
    data: Any, may_be_empty: bool, expected: pa.Schema | None, labeler: RangeLabeler
) -> Source:
    parts = consume_stream(data if isinstance(data, Iterable) else ())
    # An iterator without items may be one that an earlier attempt has exhausted.
    if may_be_empty and isinstance(data, list | tuple) and not data:
        return EMPTY_SOURCE
    first_part = next(parts, None)
    is_table = isinstance(first_part, Mapping) or hasattr(first_part, "__arrow_c_stream__")
    if not (is_table or is_arrow_dataset(first_part) or is_lazy_frame(first_part)):
        raise _build_type_error(type(data).__name__)
    copier = BatchCopier()

    def convert_part(part: Any) -> Source:
        # A list has no producer that could overwrite an item.
        source = _convert_input(part, False, None, labeler)
        return source if isinstance(data, list | tuple) else copy_source(source, copier)

    first = align_types(convert_part(first_part), expected)
    schema = first.schema

    def iterate_later_batches() -> Iterator[pa.RecordBatch]:
        for part in parts:
            source = align_types(convert_part(part), schema)
            check_schemas_match(schema, source.schema, "the first batch")
            yield from source.batches
        # An exhausted iterator is refused as empty, unless it can restart.
        forget_stream(data)

    return Source(schema, chain(iter(first.batches), iterate_later_batches()))
