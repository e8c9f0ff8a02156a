"""CSV input, with column types inferred from the first block."""

import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from shardwire.client.parallel import prefetch_items
from shardwire.errors import InvalidRequestError
from shardwire.files.csv_chunks import UnclosedQuoteError, parse_chunks
from shardwire.files.csv_warnings import warn_about_column
from shardwire.files.formats import CsvOptions
from shardwire.limits import suggest_name

_ArrowOptions = tuple[csv.ReadOptions, csv.ParseOptions, csv.ConvertOptions]

# Also the maximum size of a row. The reader buffers up to 32 blocks.
BLOCK_BYTES = 4 << 20
_PREFETCHED_BATCH_COUNT = 8
# Identifiers that a numeric type would change: postal codes, and integers beyond float64.
_LEADING_ZERO_PATTERN = r"^\s*0[0-9xX]"
_LONG_INTEGER_PATTERN = r"^\s*[+-]?[0-9]{17,}\s*$"


def open_csv(
    path: Path, default_delimiter: str, options: CsvOptions
) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
    def open_reader(column_types: Mapping[str, pa.DataType]) -> pa.RecordBatchReader:
        return csv.open_csv(open_stream(), *build_options(column_types))

    open_stream = partial(_open_as_utf8, path, options.encoding)
    build_options = partial(_build_arrow_options, options, default_delimiter)
    explicit_types = {name: parse_type(text) for name, text in options.column_types.items()}
    with open_reader({}) as reader:
        inferred = reader.schema
    names = _name_columns(inferred.names)
    _validate_header(path, pa.schema(zip(names, inferred.types, strict=True)), options)
    with open_reader(dict.fromkeys(inferred.names, pa.binary())) as reader:
        sample = next(iter(reader), None)
    string_types = {
        field.name: pa.string()
        for index, field in enumerate(inferred)
        if sample is None or _requires_string(field.type, sample.column(index))
    }
    header_names = dict(zip(names, inferred.names, strict=True))
    types = string_types | {header_names[name]: explicit_types[name] for name in explicit_types}
    for index, field in enumerate(inferred):
        if field.name not in types and sample is not None:
            warn_about_column(path, field.with_name(names[index]), sample.column(index))
    schema = pa.schema(field.with_type(types.get(field.name, field.type)) for field in inferred)
    # In a file with one column, an empty line is a null value.
    arrow_options = build_options(schema, ignore_empty_lines=len(schema) > 1)
    batches = _read_batches(open_stream, schema, arrow_options)
    schema = pa.schema(zip(names, schema.types, strict=True))
    batches = _convert_value_errors(path, schema, (b.rename_columns(names) for b in batches))
    return schema, prefetch_items(batches, _PREFETCHED_BATCH_COUNT)


def _name_columns(header: list[str]) -> list[str]:
    """Name a pandas index, or the column after a trailing delimiter. Other gaps suggest a title."""
    if len(header) < 3 or header.count("") > 1 or "" in header[1:-1]:
        return header
    return [name or f"column_{number}" for number, name in enumerate(header, 1)]


def _open_as_utf8(path: Path, encoding: str) -> pa.NativeFile:
    return pa.transcoding_input_stream(pa.input_stream(path), encoding, "utf8")


def _build_arrow_options(
    options: CsvOptions,
    default_delimiter: str,
    column_types: Mapping[str, pa.DataType] | pa.Schema,
    ignore_empty_lines: bool = True,
) -> _ArrowOptions:
    return (
        csv.ReadOptions(
            block_size=BLOCK_BYTES, skip_rows=options.skip_rows, column_names=options.column_names
        ),
        csv.ParseOptions(
            delimiter=options.delimiter or default_delimiter,
            newlines_in_values=True,
            ignore_empty_lines=ignore_empty_lines,
        ),
        csv.ConvertOptions(
            column_types=column_types,
            null_values=["", *options.null_values],
            strings_can_be_null=True,
            # Export writes null as an empty field and the empty string as "".
            quoted_strings_can_be_null=bool(options.null_values),
            decimal_point=options.decimal_point,
            timestamp_parsers=[*options.timestamp_formats, csv.ISO8601],
        ),
    )


def parse_type(text: str) -> pa.DataType:
    if match := re.fullmatch(r"decimal\((\d+), ?(\d+)\)", text):
        return pa.decimal128(int(match[1]), int(match[2]))
    if match := re.fullmatch(r"timestamp\[(\w+), ?tz=(.+)\]", text):
        return pa.timestamp(match[1], match[2])
    try:
        return pa.type_for_alias(text)
    except ValueError:
        raise InvalidRequestError(
            f"unknown type {text!r}: expected a name such as int32, float64, bool, string, "
            "date32, timestamp[us] or decimal(12,2)"
        ) from None


def _requires_string(inferred_type: pa.DataType, values: pa.Array) -> bool:
    if pa.types.is_integer(inferred_type):
        pattern = _LEADING_ZERO_PATTERN
    elif pa.types.is_floating(inferred_type):
        pattern = f"{_LEADING_ZERO_PATTERN}|{_LONG_INTEGER_PATTERN}"
    else:
        return bool(pa.types.is_null(inferred_type) or pa.types.is_time(inferred_type))
    return bool(pc.any(pc.match_substring_regex(values, pattern)).as_py())


def _validate_header(path: Path, schema: pa.Schema, options: CsvOptions) -> None:
    names = schema.names
    if len(names) == 1 and not options.delimiter and (match := re.search("[,;|\t]", names[0])):
        raise InvalidRequestError(
            f"{path} has the single column {names[0]!r}: pass --delimiter {match[0]!r}"
        )
    if "" in names:
        raise InvalidRequestError(
            f"column {names.index('') + 1} of {path} has no name in the header {names}: pass "
            "--skip-rows if the header is on a later line, or --skip-rows 1 with --column-names"
        )
    for name in options.column_types:
        if name not in names:
            raise InvalidRequestError(f"{path} has no column {name!r}{suggest_name(name, names)}")
    for field in schema:
        if pa.types.is_binary(field.type) and field.name not in options.column_types:
            raise InvalidRequestError(
                f"column {field.name!r} of {path} is not valid UTF-8: pass --encoding"
            )


def _read_batches(
    open_stream: Callable[[], pa.NativeFile], schema: pa.Schema, options: _ArrowOptions
) -> Iterator[pa.RecordBatch]:
    row_count = 0
    with suppress(ValueError):
        for batch in parse_chunks(open_stream(), schema, *options):
            row_count += batch.num_rows
            yield batch
        return
    # The sequential reader finds the right row ends, or the row number of the error.
    for batch in csv.open_csv(open_stream(), *options):
        if row_count < batch.num_rows:
            yield batch.slice(row_count)
        row_count = max(0, row_count - batch.num_rows)


def _convert_value_errors(
    path: Path, schema: pa.Schema, batches: Iterator[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    try:
        yield from batches
    except UnclosedQuoteError as error:
        raise InvalidRequestError(f"cannot read {path}: {error}") from None
    except pa.ArrowInvalid as error:
        match = re.match(r"In CSV column #(\d+): (.*)", str(error), re.DOTALL)
        if match is None:
            raise
        name = schema.names[int(match[1])]
        raise InvalidRequestError(
            f"cannot read column {name!r} of {path}: {match[2]}; pass --type {name}=TYPE or --null"
        ) from None
