"""CSV input through pyarrow's streaming reader, which infers types from the first block."""

import re
from collections.abc import Iterator, Mapping
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from shardwire.errors import InvalidRequestError
from shardwire.files.formats import CsvOptions
from shardwire.limits import suggest_name

# Also the maximum size of a row. The reader buffers up to 32 blocks.
BLOCK_BYTES = 4 << 20
# Identifiers that a numeric type would change: postal codes, and integers beyond float64.
_LEADING_ZERO_PATTERN = r"^\s*0[0-9xX]"
_LONG_INTEGER_PATTERN = r"^\s*[+-]?[0-9]{17,}\s*$"


def open_csv(path: Path, default_delimiter: str, options: CsvOptions) -> pa.RecordBatchReader:
    def open_reader(
        column_types: Mapping[str, pa.DataType], ignore_empty_lines: bool = True
    ) -> pa.RecordBatchReader:
        return csv.open_csv(
            path,
            csv.ReadOptions(
                block_size=BLOCK_BYTES,
                encoding=options.encoding,
                skip_rows=options.skip_rows,
                column_names=options.column_names,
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

    explicit_types = {name: parse_type(text) for name, text in options.column_types.items()}
    with open_reader({}) as reader:
        schema = reader.schema
    _validate_header(path, schema, options)
    with open_reader(dict.fromkeys(schema.names, pa.binary())) as reader:
        sample = next(iter(reader), None)
    string_types = {
        field.name: pa.string()
        for index, field in enumerate(schema)
        if sample is None or _requires_string(field.type, sample.column(index))
    }
    # In a file with one column, an empty line is a null value.
    reader = open_reader(string_types | explicit_types, ignore_empty_lines=len(schema) > 1)
    return pa.RecordBatchReader.from_batches(reader.schema, _read_batches(path, reader))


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


def _read_batches(path: Path, reader: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
    try:
        yield from reader
    except pa.ArrowInvalid as error:
        match = re.match(r"In CSV column #(\d+): (.*)", str(error), re.DOTALL)
        if match is None:
            raise
        name = reader.schema.names[int(match[1])]
        raise InvalidRequestError(
            f"cannot read column {name!r} of {path}: {match[2]}; pass --type {name}=TYPE or --null"
        ) from None
