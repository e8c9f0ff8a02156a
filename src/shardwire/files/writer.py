"""An Arrow stream written to a file, in bounded memory."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path

import pyarrow as pa
from pyarrow import csv

from shardwire.client.parallel import map_parallel
from shardwire.errors import InvalidRequestError
from shardwire.files.formats import COMPRESSION_CODECS, DELIMITERS, MAX_CSV_ROW_BYTES, FileFormat
from shardwire.files.output_file import is_special_file, open_output
from shardwire.files.parquet_concatenation import concatenate_parquet, serialize_parquet
from shardwire.model.leaves import iterate_leaves, list_leaf_types, map_leaf_types, map_leaves
from shardwire.system.host_limits import count_cores

# Each thread holds one row group or batch.
_MAX_THREAD_COUNT = 12
_MIN_ROW_GROUP_BYTES = 16 << 20
_MAX_ROW_GROUP_BYTES = 64 << 20
# The footer has an entry for each column chunk, so a wide table gets larger row groups.
_COLUMN_CHUNK_BYTES = 128 << 10
# These codecs are slow, and their files may consist of independently compressed members.
_MULTI_MEMBER_CODECS = ("gzip", "bz2")
_MAX_DECIMAL128_PRECISION = 38
_MAX_DECIMAL256_PRECISION = 76
# From 0000-01-01 to 9999-12-31, in Unix time.
_ISO_8601_SECONDS = range(-62_167_219_200, 253_402_300_800)
_SECONDS_PER_DAY = 86_400
# The 32-bit type in which Parquet stores each type, and the values that do not fit in it.
_NARROWED_TIME_TYPES = {
    pa.date64(): (pa.date32(), "a date64 value that is not a whole day within 2**31 days of 1970"),
    pa.time32("s"): (pa.time32("ms"), "a time outside 00:00 to 23:59"),
}
_VIEW_REPLACEMENTS = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}


def write_file(reader: pa.RecordBatchReader, path: Path | None, file_format: FileFormat) -> None:
    """Write to `path`, or to standard output if it is None. A failure leaves `path` unchanged."""
    fields = [field.with_type(_get_output_type(field, file_format)) for field in reader.schema]
    schema = pa.schema(fields, reader.schema.metadata)
    group_bytes = _choose_row_group_bytes(schema) if file_format == FileFormat.PARQUET else 0
    tables: Iterator[pa.Table] = (
        table if table.schema == schema else _convert_table(table, schema)
        for table in _group_batches(reader, group_bytes)
        # Only the stream format can store the dictionaries of an empty batch.
        if table.num_rows or file_format == FileFormat.ARROW_STREAM
    )
    if file_format == FileFormat.PARQUET or file_format in DELIMITERS:
        tables = map(partial(_check_time_values, file_format), tables)
    codec = None if path is None or is_special_file(path) else COMPRESSION_CODECS.get(path.suffix)
    if codec and file_format in (FileFormat.PARQUET, FileFormat.ARROW):
        raise InvalidRequestError(
            f"cannot write {path}: the format {file_format} needs random access, which {codec} "
            "prevents; remove the compression suffix, or use the format arrows"
        )
    member_codec = codec if codec in _MULTI_MEMBER_CODECS and file_format in DELIMITERS else None
    try:
        with open_output(path, None if member_codec else codec) as sink:
            if file_format in DELIMITERS:
                buffers = _serialize_csv(tables, schema, file_format, member_codec)
                _write_csv(buffers, sink, DELIMITERS[file_format] * len(schema))
            elif file_format == FileFormat.PARQUET:
                concatenate_parquet(_map_tables(serialize_parquet, tables), schema, sink)
            else:
                _write_arrow(tables, schema, sink, file_format)
    except pa.ArrowException as error:
        raise InvalidRequestError(f"cannot write the format {file_format}: {error}") from None


def _convert_table(table: pa.Table, schema: pa.Schema) -> pa.Table:
    def convert_leaf(types: Iterator[pa.DataType], values: pa.Array) -> pa.Array:
        return values.cast(_replace_view_dictionary(values.type)).cast(next(types))

    def convert_column(column: pa.ChunkedArray, data_type: pa.DataType) -> pa.ChunkedArray:
        if column.type == data_type:
            return column
        types = list_leaf_types(data_type)
        chunks = [map_leaves(partial(convert_leaf, iter(types)), each) for each in column.chunks]
        return pa.chunked_array(chunks, data_type)

    return pa.table(list(map(convert_column, table.columns, schema.types)), schema=schema)


def _check_time_values(file_format: FileFormat, table: pa.Table) -> pa.Table:
    """Refuse the values that Arrow's writers would truncate or wrap around."""
    for field, column in zip(table.schema, table.columns, strict=True):
        if not any(map(_is_narrowed, list_leaf_types(field.type))):
            continue
        for leaf in chain.from_iterable(map(iterate_leaves, column.chunks)):
            if not _is_narrowed(leaf.type):
                continue
            target, content = _NARROWED_TIME_TYPES[leaf.type]
            if not leaf.cast(target, safe=False).cast(leaf.type, safe=False).equals(leaf):
                raise InvalidRequestError(
                    f"column {field.name!r} has {content}, which the format {file_format} cannot "
                    "hold: export it to an Arrow file"
                )
    return table


def _is_narrowed(data_type: pa.DataType) -> bool:
    return pa.types.is_temporal(data_type) and data_type in _NARROWED_TIME_TYPES


def _replace_view_dictionary(data_type: pa.DataType) -> pa.DataType:
    """Arrow cannot decode a dictionary of views, which is the type of a Polars categorical."""
    if pa.types.is_dictionary(data_type) and data_type.value_type in _VIEW_REPLACEMENTS:
        value_type = _VIEW_REPLACEMENTS[data_type.value_type]
        return pa.dictionary(data_type.index_type, value_type, data_type.ordered)
    return data_type


def _get_output_type(field: pa.Field, file_format: FileFormat) -> pa.DataType:
    is_nested = pa.types.is_nested(field.type)
    if file_format in DELIMITERS and is_nested:
        raise _build_csv_error(field, f"the type {field.type}")
    # The Parquet writer cannot slice the views inside a list or struct.
    keeps_views = (
        not is_nested if file_format == FileFormat.PARQUET else file_format not in DELIMITERS
    )

    def get_leaf_type(data_type: pa.DataType) -> pa.DataType:
        data_type = _replace_view_dictionary(data_type)
        if file_format == FileFormat.PARQUET and pa.types.is_decimal(data_type):
            return _get_parquet_decimal_type(field.with_type(data_type))
        # The Arrow file format cannot hold a different dictionary for each batch, and in Parquet
        # the merged dictionary of a row group can overflow the index type of a nested one.
        keeps_dictionary = file_format == FileFormat.ARROW_STREAM or (
            file_format == FileFormat.PARQUET and not is_nested
        )
        if pa.types.is_dictionary(data_type) and not keeps_dictionary:
            data_type = data_type.value_type
        if data_type in _VIEW_REPLACEMENTS and not keeps_views:
            return pa.large_string() if data_type == pa.string_view() else pa.large_binary()
        return data_type

    return map_leaf_types(get_leaf_type, field.type)


def _get_parquet_decimal_type(field: pa.Field) -> pa.DataType:
    """Return a type that holds the same values with a scale from 0 to its precision."""
    precision, scale = field.type.precision, field.type.scale
    if 0 <= scale <= precision:
        return field.type
    precision, scale = (precision - scale, 0) if scale < 0 else (scale, scale)
    if precision > _MAX_DECIMAL256_PRECISION:
        raise InvalidRequestError(
            f"column {field.name!r} of type {field.type} needs {precision} digits in Parquet, "
            f"above the limit of {_MAX_DECIMAL256_PRECISION}: export it to an Arrow file"
        )
    create_type = pa.decimal128 if precision <= _MAX_DECIMAL128_PRECISION else pa.decimal256
    return create_type(precision, scale)


def _choose_row_group_bytes(schema: pa.Schema) -> int:
    return min(max(len(schema) * _COLUMN_CHUNK_BYTES, _MIN_ROW_GROUP_BYTES), _MAX_ROW_GROUP_BYTES)


def _map_tables(
    serialize_table: Callable[[pa.Table], pa.Buffer], tables: Iterator[pa.Table]
) -> Iterator[pa.Buffer]:
    return map_parallel(serialize_table, tables, min(count_cores(), _MAX_THREAD_COUNT), _get_size)


def _get_size(table: pa.Table) -> int:
    return int(table.nbytes)


def _write_csv(buffers: Iterator[pa.Buffer], sink: pa.NativeFile, surplus_fields: str) -> None:
    try:
        sink.writelines(buffers)
    except BaseException:
        # The format has no end marker. Readers refuse surplus fields, or an unclosed quote.
        # The first quote ends a value that a signal has cut, or else is an ordinary character.
        with suppress(OSError):
            sink.write(f'\n{surplus_fields}-"\n{surplus_fields}"the export failed'.encode())
        raise


def _serialize_csv(
    tables: Iterator[pa.Table], schema: pa.Schema, file_format: FileFormat, codec: str | None
) -> Iterator[pa.Buffer]:
    def serialize_table(table: pa.Table, include_header: bool = False) -> pa.Buffer:
        options = csv.WriteOptions(include_header=include_header, delimiter=DELIMITERS[file_format])
        output = pa.BufferOutputStream()
        with pa.output_stream(output, codec) as stream:
            columns = list(map(_format_column, table.schema, table.columns))
            stream.writelines(_format_rows(pa.table(columns, table.schema.names), options))
        return output.getvalue()

    yield serialize_table(pa.Table.from_batches([], schema), include_header=True)
    yield from _map_tables(serialize_table, tables)


def _format_rows(table: pa.Table, options: csv.WriteOptions) -> Iterator[pa.Buffer]:
    """Refuse a row that would not load again."""
    output = pa.BufferOutputStream()
    csv.write_csv(table, output, options)
    if output.tell() <= MAX_CSV_ROW_BYTES:
        yield output.getvalue()
        return
    if table.num_rows <= 1:
        field = max(table.schema, key=lambda field: table[field.name].nbytes)
        raise _build_csv_error(field, f"a value in a row of over {MAX_CSV_ROW_BYTES} bytes")
    del output
    yield from _format_rows(table[: table.num_rows // 2], options)
    yield from _format_rows(table[table.num_rows // 2 :], options)


def _build_csv_error(field: pa.Field, content: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"column {field.name!r} has {content}, which a CSV file cannot hold: export it to an "
        "Arrow file"
    )


def _format_column(field: pa.Field, values: pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """Refuse values that would not load again, and format those that Arrow's writer gets wrong."""
    # These take 60 ms to import, and the other formats do not need them.
    import pyarrow.compute as pc

    from shardwire.files.escaped_bytes import escape_bytes
    from shardwire.files.uuids import format_uuids

    def check_range(integers: pa.ChunkedArray, valid: range, content: str) -> None:
        if any((bound or 0) not in valid for bound in pc.min_max(integers).as_py().values()):
            raise _build_csv_error(field, content)

    data_type = field.type
    if isinstance(data_type, pa.UuidType):
        return pa.chunked_array(map(format_uuids, values.chunks), pa.string())
    if data_type in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(data_type):
        try:
            return escape_bytes(values.cast(pa.large_binary()).combine_chunks()).cast(
                pa.large_string()
            )
        except pa.ArrowInvalid:
            raise _build_csv_error(field, "bytes that are not valid UTF-8") from None
    if pa.types.is_time(data_type):
        day = pa.scalar(_SECONDS_PER_DAY, pa.duration("s")).cast(pa.duration(data_type.unit))
        integers = values.cast(f"int{data_type.bit_width}")
        check_range(integers, range(day.value), "a time outside 00:00 to 23:59")
    if pa.types.is_timestamp(data_type) or pa.types.is_date(data_type):
        seconds = values.cast(pa.timestamp("s"), safe=False).cast(pa.int64())
        check_range(seconds, _ISO_8601_SECONDS, "a year outside 0 to 9999")
    if pa.types.is_timestamp(data_type) and data_type.tz not in (None, "UTC"):
        # Its package imports the SQL parser, which other exports do not need.
        from shardwire.expressions.calendar import convert_to_local, format_times

        times = values.combine_chunks()
        local_seconds = convert_to_local(times, pa.timestamp("s")).cast(pa.int64())
        check_range(local_seconds, _ISO_8601_SECONDS, "a local year outside 0 to 9999")
        return format_times(times)
    return values


def _write_arrow(
    tables: Iterator[pa.Table], schema: pa.Schema, sink: pa.NativeFile, file_format: FileFormat
) -> None:
    create_writer = pa.ipc.new_file if file_format == FileFormat.ARROW else pa.ipc.new_stream
    output = _IncompleteOutput(sink)
    # A `with` statement would end a failed export with a valid footer.
    writer = create_writer(pa.PythonFile(output, mode="w"), schema)
    for table in tables:
        writer.write_table(table)
    writer.close()
    output.complete()


class _IncompleteOutput:
    """Withholds the last byte, because an Arrow stream that ends after any message is valid."""

    closed = False

    def __init__(self, sink: pa.NativeFile) -> None:
        self._sink = sink
        self._last_byte = b""

    def write(self, data: bytes | pa.Buffer) -> None:
        if view := memoryview(data):
            self._sink.writelines([self._last_byte, view[:-1]])
            self._last_byte = bytes(view[-1:])

    def complete(self) -> None:
        self._sink.write(self._last_byte)


def _group_batches(reader: pa.RecordBatchReader, group_bytes: int) -> Iterator[pa.Table]:
    # Parquet merges the dictionaries of a row group, and cannot be read if the merged dictionary
    # overflows the index type.
    narrow_indices = [
        index
        for index, data_type in enumerate(reader.schema.types)
        if pa.types.is_dictionary(data_type) and data_type.index_type.bit_width < 32
    ]
    batches: list[pa.RecordBatch] = []
    byte_count = 0
    for batch in reader:
        if batches and any(batch[i].dictionary != batches[0][i].dictionary for i in narrow_indices):
            yield pa.Table.from_batches(batches)
            batches, byte_count = [], 0
        batches.append(batch)
        byte_count += batch.nbytes
        if byte_count >= group_bytes:
            yield pa.Table.from_batches(batches)
            batches, byte_count = [], 0
    if batches:
        yield pa.Table.from_batches(batches)
