"""CSV input, with column types inferred from the first block."""

import logging
import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import reduce
from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from shardwire.arrays.compatibility import get_plain_form
from shardwire.client.parallel import prefetch_items
from shardwire.errors import InvalidRequestError
from shardwire.files.csv_checks import ColumnValueError, CsvChecker, QuoteError
from shardwire.files.csv_chunks import parse_chunks
from shardwire.files.csv_types import choose_type, normalize_numbers, parse_type
from shardwire.files.csv_warnings import warn_about_column, warn_about_header
from shardwire.files.formats import CsvOptions, InferenceError
from shardwire.files.uuids import parse_uuids
from shardwire.limits import suggest_name

logger = logging.getLogger(__name__)

# Also the maximum size of a row. The reader buffers up to 32 blocks.
BLOCK_BYTES = 4 << 20
_PREFETCHED_BATCH_COUNT = 8
_DELIMITER_SAMPLE_ROW_COUNT = 20


def _get_parsed_type(data_type: pa.DataType) -> pa.DataType:
    """Arrow's CSV reader accepts decimals that overflow their type, and has no UUID or float16."""
    if pa.types.is_decimal(data_type) or isinstance(data_type, pa.UuidType):
        return pa.string()
    return pa.float64() if pa.types.is_float16(data_type) else data_type


class CsvFile:
    def __init__(self, path: Path, default_delimiter: str, options: CsvOptions) -> None:
        self._path = path
        self._options = replace(options, delimiter=options.delimiter or default_delimiter)
        self._read_options = csv.ReadOptions(
            block_size=BLOCK_BYTES, skip_rows=options.skip_rows, column_names=options.column_names
        )
        self._parse_options = csv.ParseOptions(
            delimiter=self._options.delimiter,
            quote_char=options.has_quoting and '"',
            escape_char=options.escape_character or False,
            newlines_in_values=True,
        )
        with self._open_reader(self._build_convert_options({})) as reader:
            self._header, types = reader.schema.names, reader.schema.types
        self.inferred_schema = pa.schema(zip(_name_columns(self._header), types, strict=True))
        self._sample = next(self.read_texts(), None)
        if not options.delimiter:
            self._check_delimiter()
        _validate_header(path, self.inferred_schema.names, options)
        # In a file with one column, an empty line is a null value.
        self._parse_options.ignore_empty_lines = len(types) > 1

    def read_texts(self) -> Iterator[pa.RecordBatch]:
        """Yield all columns as binary values."""
        options = self._build_convert_options(dict.fromkeys(self._header, pa.binary()))
        with self._open_reader(options) as reader:
            yield from (batch.rename_columns(self.inferred_schema.names) for batch in reader)

    def list_quoted_columns(self) -> list[str]:
        """Return the columns whose first value is in quotes, which is how export writes strings."""
        if self._sample is None:
            return []
        options = self._build_convert_options(dict.fromkeys(self._header, pa.binary()))
        # The parser shows quotes in one way only: a quoted value is not a null marker.
        options.quoted_strings_can_be_null = False
        first_values = [each.drop_null()[:1].to_pylist() for each in self._sample.columns]
        options.null_values = [*options.null_values, *chain.from_iterable(first_values)]
        with self._open_reader(options) as reader:
            batch = reader.read_next_batch()
        return [
            name
            for index, name in enumerate(self.inferred_schema.names)
            if batch[index].null_count <= self._sample[index].null_count
        ]

    def open_batches(
        self, columns: Collection[str] | None, array_schema: pa.Schema | None
    ) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        """Parse with the types of `array_schema`. Columns outside `columns` stay binary."""
        names = self.inferred_schema.names
        types = {field.name: get_plain_form(field.type) for field in array_schema or ()}
        types |= {name: parse_type(text) for name, text in self._options.column_types.items()}
        types |= {name: pa.binary() for name in names if columns and name not in columns}
        inferred_names = {self._header[i] for i, name in enumerate(names) if name not in types}
        if not self._options.column_names:
            warn_about_header(self._path, self.inferred_schema)
        schema = pa.schema(
            (name, types[name] if name in types else self._infer_type(index))
            for index, name in enumerate(names)
        )
        batches = self._convert_batches(schema, inferred_names)
        return schema, prefetch_items(batches, _PREFETCHED_BATCH_COUNT)

    def _infer_type(self, index: int) -> pa.DataType:
        field = self.inferred_schema.field(index)
        if pa.types.is_binary(field.type):
            raise InvalidRequestError(
                f"column {field.name!r} of {self._path} is not valid UTF-8: pass --encoding"
            )
        if self._sample is None:
            return pa.string()
        data_type = choose_type(field.type, self._sample[index])
        if data_type == field.type:
            warn_about_column(self._path, field, self._sample[index])
        return data_type

    def _check_delimiter(self) -> None:
        """Refuse a file whose header and first rows all contain another common delimiter."""
        header = "".join(self._header)
        for delimiter in sorted(set(",;|\t").intersection(header) - {self._options.delimiter}):
            sample = (
                [] if self._sample is None else self._sample[:_DELIMITER_SAMPLE_ROW_COUNT].columns
            )
            rows = zip(*(column.to_pylist() for column in sample), strict=True)
            counts = [b"".join(filter(None, row)).count(delimiter.encode()) for row in rows]
            is_single = len(self._header) == 1 and (any(counts) or not counts)
            if is_single or min(counts, default=0) >= header.count(delimiter):
                raise InvalidRequestError(
                    f"the lines of {self._path} contain {delimiter!r}: pass --delimiter "
                    f"{delimiter!r}, or --delimiter {self._options.delimiter!r} if it is data"
                )

    def _convert_batches(
        self, schema: pa.Schema, inferred_names: Collection[str]
    ) -> Iterator[pa.RecordBatch]:
        types = map(_get_parsed_type, schema.types)
        parsed_schema = pa.schema(zip(self._header, types, strict=True))
        checker, empty_row_count = CsvChecker(parsed_schema, inferred_names, self._options), 0
        try:
            for batch in self._parse_batches(parsed_schema, checker):
                empty_row_count += _count_empty_rows(batch)
                columns = [self._convert_column(batch, *each) for each in enumerate(schema.types)]
                yield pa.RecordBatch.from_arrays(columns, schema=schema)
        except QuoteError as error:
            raise InvalidRequestError(
                f"cannot read {self._path}: {error}; see --no-quoting and --escape-character"
            ) from None
        except ColumnValueError as error:
            field = schema.field(error.column_index)
            is_inferred = self._header[error.column_index] in inferred_names
            hint = ", or check --timestamp-format" if pa.types.is_timestamp(field.type) else ""
            raise (InferenceError if is_inferred else InvalidRequestError)(
                f"cannot read column {field.name!r} of {self._path}: {error}; "
                f"pass --type {field.name}=TYPE or --null{hint}"
            ) from None
        for name, text in checker.rounded_texts.items():
            if text:
                message = "warning: column %r of %s loads as float64, which rounds %r; see --type"
                logger.warning(message, name, self._path, text)
        if empty_row_count and len(schema) > 1:
            message = "warning: %s has lines with only delimiters; %d load as rows of nulls"
            logger.warning(message, self._path, empty_row_count)

    def _convert_column(self, batch: pa.RecordBatch, index: int, target: pa.DataType) -> pa.Array:
        if batch[index].type == target:
            return batch[index]
        # Their package imports the SQL parser, which other loads do not need.
        from shardwire.expressions.casts import convert_array
        from shardwire.expressions.rounding import parse_numbers

        try:
            if isinstance(target, pa.UuidType):
                return parse_uuids(batch[index])
            if pa.types.is_float16(target):
                return convert_array(batch[index], target)
            return parse_numbers(
                normalize_numbers(batch[index], self._options.decimal_point), target
            )
        except pa.ArrowInvalid as error:
            raise ColumnValueError(index, str(error)) from None

    def _parse_batches(self, schema: pa.Schema, checker: CsvChecker) -> Iterator[pa.RecordBatch]:
        convert_options, row_count = self._build_convert_options(schema), 0
        options = self._read_options, self._parse_options, convert_options
        with suppress(ValueError):
            for batch in parse_chunks(self._open_as_utf8(), schema, *options, checker):
                row_count += batch.num_rows
                yield batch
            return
        # The sequential reader finds the right row ends, or the row number of the error.
        try:
            readers = map(self._open_reader, (convert_options, checker.text_options))
            for batch, texts in zip(*readers, strict=True):
                if row_count < batch.num_rows:
                    checker.check_values(batch, texts)
                    yield batch.slice(row_count)
                row_count = max(0, row_count - batch.num_rows)
        except pa.ArrowInvalid as error:
            if match := re.match(r"In CSV column #(\d+): (.*)", str(error), re.DOTALL):
                raise ColumnValueError(int(match[1]), match[2]) from None
            raise

    def _open_as_utf8(self) -> pa.NativeFile:
        stream = pa.input_stream(self._path)
        return pa.transcoding_input_stream(stream, self._options.encoding, "utf8")

    def _open_reader(self, options: csv.ConvertOptions) -> pa.RecordBatchReader:
        return csv.open_csv(self._open_as_utf8(), self._read_options, self._parse_options, options)

    def _build_convert_options(
        self, column_types: Mapping[str, pa.DataType] | pa.Schema
    ) -> csv.ConvertOptions:
        options = self._options
        return csv.ConvertOptions(
            column_types=column_types,
            null_values=["", *options.null_values],
            strings_can_be_null=True,
            # Export writes null as an empty field and the empty string as "".
            quoted_strings_can_be_null=bool(options.null_values),
            decimal_point=options.decimal_point,
            timestamp_parsers=[*options.timestamp_formats, csv.ISO8601],
        )


def _name_columns(header: list[str]) -> list[str]:
    """Name a pandas index, or the column after a trailing delimiter. Other gaps suggest a title."""
    if len(header) < 3 or header.count("") > 1 or "" in header[1:-1]:
        return header
    return [name or f"column_{number}" for number, name in enumerate(header, 1)]


def _validate_header(path: Path, names: list[str], options: CsvOptions) -> None:
    if "" in names:
        raise InvalidRequestError(
            f"column {names.index('') + 1} of {path} has no name in the header {names}: pass "
            "--skip-rows if the header is on a later line, or --skip-rows 1 with --column-names"
        )
    for name in options.column_types:
        if name not in names:
            raise InvalidRequestError(f"{path} has no column {name!r}{suggest_name(name, names)}")
    if duplicates := [name for name, count in Counter(names).items() if count > 1]:
        raise InvalidRequestError(
            f"{path} has duplicate column names {duplicates}: pass --column-names, and "
            "--skip-rows 1 if the file has a header"
        )


def _count_empty_rows(batch: pa.RecordBatch) -> int:
    if not all(column.null_count for column in batch.columns):
        return 0
    return int(reduce(pc.and_, (column.is_null() for column in batch.columns)).true_count)
