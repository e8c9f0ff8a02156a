"""Files as one Arrow stream, read in bounded memory."""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from itertools import islice
from pathlib import Path
from typing import TypeVar

import pyarrow as pa
import pyarrow.parquet as pq

from shardwire.errors import InvalidRequestError
from shardwire.files.formats import DELIMITERS, CsvOptions, FileFormat, InferenceError, infer_format
from shardwire.files.implicit_columns import (
    add_columns,
    add_index_field,
    find_range_index,
    list_row_number_columns,
    read_partitions,
)
from shardwire.files.parquet_reader import estimate_logical_bytes, open_parquet
from shardwire.host_limits import count_cores
from shardwire.limits import suggest_name

logger = logging.getLogger(__name__)

# Consecutive rows of one file. An open part decodes a bounded number of batches in advance.
_Part = Iterable[pa.RecordBatch]
Result = TypeVar("Result")

_MAX_OPEN_PART_COUNT = 3
_ARROW_FILE_MAGIC = b"ARROW1"
_ARCHIVE_MAGICS = (b"PK\x03\x04", b"\xfd7zXZ\x00")
_MAX_MAGIC_BYTES = 6


def consume_files(
    consume: Callable[[pa.RecordBatchReader], Result],
    paths: Sequence[Path],
    file_format: FileFormat | None,
    csv_options: CsvOptions,
    columns: Sequence[str] | None = None,
    array_schema: pa.Schema | None = None,
) -> Result:
    """Pass the files to `consume`, and once more with wider types if later CSV rows need them."""
    try:
        try:
            return consume(open_files(paths, file_format, csv_options, columns, array_schema))
        except InferenceError as error:
            if array_schema or not (types := _infer_from_all_rows(paths, file_format, csv_options)):
                raise
            logger.warning("warning: starting again with types from all rows, after: %s", error)
        csv_options = replace(csv_options, column_types={**types, **csv_options.column_types})
        return consume(open_files(paths, file_format, csv_options, columns))
    except InferenceError as error:
        raise InvalidRequestError(str(error)) from None


def open_files(
    paths: Sequence[Path],
    file_format: FileFormat | None,
    csv_options: CsvOptions,
    columns: Sequence[str] | None = None,
    array_schema: pa.Schema | None = None,
) -> pa.RecordBatchReader:
    """Concatenate files that have the same schema. `file_format=None` infers each format.

    `array_schema` is that of the array to which the rows are appended.
    """
    for path in paths:
        if not path.is_file():
            raise InvalidRequestError(f"{path} does not exist or is not a regular file")
        if _read_magic(path).startswith(_ARCHIVE_MAGICS):
            raise InvalidRequestError(
                f"{path} is a ZIP or XZ archive or an Excel workbook: extract or convert it first"
            )

    def open_file(index: int) -> tuple[pa.Schema, Iterator[_Part]]:
        path, counters = paths[index], {}
        schema, parts = _open_file(path, file_format, csv_options, columns, array_schema)
        if range_index := find_range_index(schema):
            name, values = range_index
            is_expected = array_schema is None or name in array_schema.names
            # A table that was filtered outside pandas keeps the range of the original.
            if is_expected and len(values) == _count_rows(path, file_format):
                schema, counters = add_index_field(schema, name), {name: iter(values)}
        constants = {
            name: partitions[name][index] for name in partitions if name not in schema.names
        }
        for name, value in constants.items():
            schema = schema.append(pa.field(name, value.type))
        schema = _select_fields(path, schema, columns, array_schema)
        return schema, (
            _convert_batches(add_columns(part, constants, counters), schema) for part in parts
        )

    with _convert_errors(paths[0]):
        partitions = read_partitions(paths, array_schema)
        first_file = open_file(0)
    schema = first_file[0]

    def open_parts() -> Iterator[tuple[Path, _Part]]:
        for index, path in enumerate(paths):
            with _convert_errors(path):
                actual, parts = open_file(index) if index else first_file
                if actual != schema:
                    raise InferenceError(
                        f"{path} has columns ({_format_schema(actual)}), "
                        f"but {paths[0]} has ({_format_schema(schema)})"
                    )
                yield from ((path, part) for part in parts)

    def read_batches() -> Iterator[pa.RecordBatch]:
        while window:
            path, part = window.popleft()
            with _convert_errors(path):
                yield from part
            window.extend(islice(unopened_parts, 1))

    unopened_parts = open_parts()
    # Decoding starts now, and so overlaps the caller's imports and connection set-up.
    window = deque(islice(unopened_parts, min(count_cores(), _MAX_OPEN_PART_COUNT)))
    return pa.RecordBatchReader.from_batches(schema, read_batches())


def measure_files(paths: Sequence[Path], file_format: FileFormat | None) -> tuple[int | None, int]:
    """Return the row count if the metadata has it, and a low estimate of the logical bytes."""
    row_counts, byte_count = [], 0
    for path in paths:
        path_format = file_format or infer_format(path)
        with _convert_errors(path):
            if path_format == FileFormat.PARQUET:
                metadata = pq.read_metadata(path)
                row_counts.append(metadata.num_rows)
                byte_count += estimate_logical_bytes(metadata)
            else:
                # Floats and timestamps take twice their logical bytes as text.
                byte_count += path.stat().st_size // (2 if path_format in DELIMITERS else 1)
    return sum(row_counts) if len(row_counts) == len(paths) else None, byte_count


def _open_file(
    path: Path,
    file_format: FileFormat | None,
    csv_options: CsvOptions,
    columns: Sequence[str] | None,
    array_schema: pa.Schema | None,
) -> tuple[pa.Schema, Iterable[_Part]]:
    file_format = file_format or infer_format(path)
    if file_format not in DELIMITERS and csv_options != CsvOptions():
        logger.warning("warning: CSV options do not apply to the %s file %s", file_format, path)
    if file_format == FileFormat.PARQUET:
        return open_parquet(path, columns)
    if file_format in DELIMITERS:
        # It imports pyarrow.compute, which takes 60 ms.
        from shardwire.files.csv_reader import CsvFile

        file = CsvFile(path, DELIMITERS[file_format], csv_options)
        schema, batches = file.open_batches(columns, array_schema)
        return schema, [batches]
    reader = _open_arrow(path)
    return reader.schema, [reader]


def _select_fields(
    path: Path, schema: pa.Schema, columns: Sequence[str] | None, array_schema: pa.Schema | None
) -> pa.Schema:
    for name in columns or ():
        if name not in schema.names:
            suggestion = suggest_name(name, schema.names)
            raise InvalidRequestError(f"{path} has no column {name!r}{suggestion}")
    if columns is not None:
        schema = pa.schema(map(schema.field, columns), schema.metadata)
    elif array_schema is not None:
        names = set(list_row_number_columns(schema)) - set(array_schema.names)
        schema = pa.schema([each for each in schema if each.name not in names], schema.metadata)
    if array_schema is None or sorted(schema.names) != sorted(array_schema.names):
        return schema
    fields = []
    for expected in array_schema:
        field = schema.field(expected.name)
        is_widened = _is_widened_type(field.type, expected.type)
        fields.append(field.with_type(expected.type) if is_widened else field)
    return pa.schema(fields, schema.metadata)


def _is_widened_type(actual: pa.DataType, expected: pa.DataType) -> bool:
    """Return whether Parquet stores values of the type `expected` as `actual`."""
    if pa.types.is_timestamp(expected) and expected.unit == "s":
        return bool(
            pa.types.is_timestamp(actual)
            and actual.unit == "ms"
            and bool(actual.tz) == bool(expected.tz)
        )
    if expected == pa.time32("s"):
        return bool(actual == pa.time32("ms"))
    if pa.types.is_decimal(actual) and pa.types.is_decimal(expected):
        return bool(actual.scale == max(expected.scale, 0))
    return bool(pa.types.is_date(actual) and pa.types.is_date(expected))


def _convert_batches(batches: _Part, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        yield batch if batch.schema == schema else batch.select(schema.names).cast(schema)


def _infer_from_all_rows(
    paths: Sequence[Path], file_format: FileFormat | None, options: CsvOptions
) -> dict[str, str]:
    """Return the types of the CSV columns for which the first rows suggest too narrow a type."""
    from shardwire.files.csv_reader import CsvFile
    from shardwire.files.csv_types import widen_types

    delimiters = [DELIMITERS.get(file_format or infer_format(path), "") for path in paths]
    if not all(delimiters):
        return {}
    fields: set[pa.Field] = set()
    quoted_names: set[str] = set()
    for path, delimiter in zip(paths, delimiters, strict=True):
        with _convert_errors(path):
            file = CsvFile(path, delimiter, options)
            fields.update(file.inferred_schema)
            quoted_names.update(file.list_quoted_columns())

    def read_texts() -> Iterator[pa.RecordBatch]:
        for path, delimiter in zip(paths, delimiters, strict=True):
            with _convert_errors(path):
                yield from CsvFile(path, delimiter, options).read_texts()

    sampled_types = {
        field.name: field.type
        for field in sorted(fields, key=str)
        if field.type not in (pa.null(), pa.string(), pa.binary())
        and not pa.types.is_time(field.type)
        and not (options.timestamp_formats and pa.types.is_timestamp(field.type))
    }
    types = widen_types(read_texts(), sampled_types, quoted_names, options.decimal_point)
    return {
        field.name: str(types[field.name])
        for field in fields
        if types.get(field.name, field.type) != field.type
    }


def _count_rows(path: Path, file_format: FileFormat | None) -> int:
    row_count, _ = measure_files([path], file_format)
    return sum(map(len, _open_arrow(path))) if row_count is None else row_count


def _read_magic(path: Path) -> bytes:
    with _convert_errors(path), open(path, "rb") as file:
        return file.read(_MAX_MAGIC_BYTES)


def _open_arrow(path: Path) -> pa.RecordBatchReader:
    # The suffix .arrow is in use for both the file and the stream format.
    if not _read_magic(path).startswith(_ARROW_FILE_MAGIC):
        return pa.ipc.open_stream(pa.input_stream(path))
    reader = pa.ipc.open_file(pa.OSFile(str(path)))
    batches = map(reader.get_batch, range(reader.num_record_batches))
    return pa.RecordBatchReader.from_batches(reader.schema, batches)


def _format_schema(schema: pa.Schema) -> str:
    return ", ".join(
        f"{field.name}: {field.type}{'' if field.nullable else ' not null'}" for field in schema
    )


@contextmanager
def _convert_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeError as error:
        raise InvalidRequestError(f"cannot read {path}: {error}; pass --encoding") from None
    except (pa.ArrowException, OSError, ValueError, LookupError) as error:
        is_parse_error = "CSV parse error" in str(error)
        hint = "; check --delimiter, --skip-rows and --encoding" if is_parse_error else ""
        raise InvalidRequestError(f"cannot read {path}: {error}{hint}") from None
