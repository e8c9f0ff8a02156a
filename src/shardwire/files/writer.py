"""An Arrow stream written to a file, in bounded memory."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import csv

from shardwire.errors import InvalidRequestError
from shardwire.files.formats import COMPRESSION_CODECS, DELIMITERS, FileFormat

_ROW_GROUP_BYTES = 64 << 20
_VIEW_REPLACEMENTS = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}


def write_file(reader: pa.RecordBatchReader, path: Path | None, file_format: FileFormat) -> None:
    """Write to `path`, or to standard output if it is None. A failure leaves `path` unchanged."""
    fields = [field.with_type(_replace_view_dictionary(field.type)) for field in reader.schema]
    decodable_schema = pa.schema(fields)
    fields = [field.with_type(_get_output_type(field.type, file_format)) for field in fields]
    schema = pa.schema(fields, reader.schema.metadata)
    group_bytes = _ROW_GROUP_BYTES if file_format == FileFormat.PARQUET else 0
    try:
        with _open_output(path) as sink, _create_writer(sink, schema, file_format) as writer:
            for table in _group_batches(reader, group_bytes):
                if table.schema != schema:
                    table = table.cast(decodable_schema).cast(schema)
                writer.write_table(table)
    except pa.ArrowException as error:
        raise InvalidRequestError(f"cannot write the format {file_format}: {error}") from None


def _replace_view_dictionary(data_type: pa.DataType) -> pa.DataType:
    """Arrow cannot decode a dictionary of views, which is the type of a Polars categorical."""
    if pa.types.is_dictionary(data_type) and data_type.value_type in _VIEW_REPLACEMENTS:
        value_type = _VIEW_REPLACEMENTS[data_type.value_type]
        return pa.dictionary(data_type.index_type, value_type, data_type.ordered)
    return data_type


def _get_output_type(data_type: pa.DataType, file_format: FileFormat) -> pa.DataType:
    if file_format in (FileFormat.PARQUET, FileFormat.ARROW_STREAM):
        return data_type
    # The Arrow file format cannot hold a different dictionary for each batch.
    if pa.types.is_dictionary(data_type):
        data_type = data_type.value_type
    if file_format in DELIMITERS and data_type in _VIEW_REPLACEMENTS:
        return pa.large_string()
    return data_type


def _create_writer(sink: pa.NativeFile, schema: pa.Schema, file_format: FileFormat) -> Any:
    match file_format:
        case FileFormat.PARQUET:
            return pq.ParquetWriter(sink, schema)
        case FileFormat.ARROW:
            return pa.ipc.new_file(sink, schema)
        case FileFormat.ARROW_STREAM:
            return pa.ipc.new_stream(sink, schema)
        case _:
            options = csv.WriteOptions(delimiter=DELIMITERS[file_format])
            return csv.CSVWriter(sink, schema, write_options=options)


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


@contextmanager
def _open_output(path: Path | None) -> Iterator[pa.NativeFile]:
    if path is None or (path.exists() and not path.is_file()):
        # A pipe or a device cannot be replaced by a rename.
        with open(path or os.dup(sys.stdout.fileno()), "wb") as file:
            yield pa.PythonFile(file, mode="w")
        return
    target_path = path.resolve()
    temporary_path = target_path.with_name(f".{target_path.name}.{os.getpid()}.partial")
    try:
        with pa.output_stream(temporary_path, COMPRESSION_CODECS.get(path.suffix)) as sink:
            yield sink
        temporary_path.replace(target_path)
    finally:
        temporary_path.unlink(missing_ok=True)
