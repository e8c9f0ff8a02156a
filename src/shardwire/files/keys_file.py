"""The file of the --keys option."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from shardwire.client.arguments import RangeIndexOption
from shardwire.errors import InvalidRequestError
from shardwire.expressions.columns import ColumnResolver
from shardwire.files.formats import DELIMITERS, CsvOptions, infer_format
from shardwire.files.reader import open_files
from shardwire.files.text_values import is_numeric, parse_keys
from shardwire.files.time_parser import is_timestamp_or_date
from shardwire.model.schema import is_string_type


def open_keys_file(
    path: Path, array_schema: pa.Schema, range_index: RangeIndexOption = None
) -> pa.RecordBatchReader:
    """Return the file's own columns. CSV has no types, so it gets those of `array_schema`."""
    text_schema = pa.schema(
        field.with_type(pa.string()) if _has_limited_range(field.type) else field
        for field in array_schema
    )
    reader = open_files(
        [path],
        None,
        CsvOptions(),
        array_schema=text_schema,
        is_keys_file=True,
        range_index=range_index,
    )
    if infer_format(path) not in DELIMITERS:
        return reader
    resolver = ColumnResolver(array_schema)
    types = [array_schema.field(resolver.get_index(name)).type for name in reader.schema.names]
    if len(types) == 1 and not is_string_type(types[0]):
        # In a file with one column, pandas writes null as "".
        options = CsvOptions(null_values=[""])
        reader = open_files([path], None, options, array_schema=text_schema, is_keys_file=True)
    schema = pa.schema(
        field.with_type(data_type) if _has_limited_range(data_type) else field
        for field, data_type in zip(reader.schema, types, strict=True)
    )

    def parse_column(texts: pa.Array, field: pa.Field) -> pa.Array:
        try:
            return texts if texts.type == field.type else parse_keys(texts, field.type)
        except ValueError as error:
            message = f"cannot read column {field.name!r} of {path}: {error}"
            raise InvalidRequestError(message) from None

    def read_batches() -> Iterator[pa.RecordBatch]:
        for batch in reader:
            yield pa.record_batch(list(map(parse_column, batch.columns, schema)), schema=schema)

    return pa.RecordBatchReader.from_batches(schema, read_batches())


def _has_limited_range(data_type: pa.DataType) -> bool:
    return is_numeric(data_type) or is_timestamp_or_date(data_type)
