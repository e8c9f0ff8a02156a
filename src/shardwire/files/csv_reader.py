"""CSV input, with column types inferred from the first block."""

import logging
import re
from codecs import BOM_UTF8
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from copy import copy
from dataclasses import replace
from functools import partial, reduce
from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from shardwire.arrays.compatibility import get_plain_form
from shardwire.client.arguments import RangeIndexOption
from shardwire.client.parallel import map_parallel, prefetch_items
from shardwire.errors import InvalidRequestError
from shardwire.files.csv_checks import ColumnValueError, CsvChecker
from shardwire.files.csv_chunks import CsvSplitter
from shardwire.files.csv_types import choose_type, normalize_numbers
from shardwire.files.csv_warnings import warn_about_column, warn_about_header
from shardwire.files.durations import parse_durations
from shardwire.files.escaped_bytes import is_binary_type, unescape_bytes
from shardwire.files.formats import CsvOptions, InferenceError
from shardwire.files.implicit_columns import are_row_labels_keys
from shardwire.files.time_parser import TimeParser, is_timestamp_or_date
from shardwire.files.type_names import parse_type
from shardwire.files.uuids import parse_uuids
from shardwire.limits import suggest_name
from shardwire.model.conversion import convert_exactly
from shardwire.model.schema import is_string_type
from shardwire.model.subset import UNNAMED_INDEX_COLUMN
from shardwire.system.host_limits import count_cores

logger = logging.getLogger(__name__)

BLOCK_BYTES = 4 << 20
_MAX_THREAD_COUNT = 12
_PREFETCHED_BATCH_COUNT = 2
_DELIMITER_SAMPLE_ROW_COUNT = 20
# Arrow takes only digits for an integer or a duration, and refuses 517.0 and 00:00:05.
_COUNT_ERROR_PATTERN = re.compile(r"In CSV column #(\d+): .*invalid value '\s*[+-]?[0-9]")


def _get_parsed_type(data_type: pa.DataType) -> pa.DataType:
    """Arrow's CSV reader misreads some decimals and times, and has no UUID or float16."""
    is_uuid = isinstance(data_type, pa.UuidType)
    if is_uuid or pa.types.is_decimal(data_type) or is_timestamp_or_date(data_type):
        return pa.string()
    if pa.types.is_time(data_type):
        # It refuses surplus zeros, and Polars writes nine digits.
        return pa.time64("ns")
    return pa.float64() if pa.types.is_float16(data_type) else data_type


class CsvFile:
    def __init__(self, path: Path, default_delimiter: str, options: CsvOptions) -> None:
        if options.has_quoting and options.escape_character == '"':
            # Doubled quotes need no option, and Arrow would take a closing quote for an escape.
            options = replace(options, escape_character=None)
        self._path = path
        self._has_default_delimiter = not options.delimiter
        self._options = replace(options, delimiter=options.delimiter or default_delimiter)
        if self._options.delimiter in (options.escape_character, options.has_quoting and '"'):
            raise InvalidRequestError(
                "--delimiter must differ from the quote and --escape-character"
            )
        self._parse_options = csv.ParseOptions(
            delimiter=self._options.delimiter,
            quote_char=options.has_quoting and '"',
            escape_char=options.escape_character or False,
            newlines_in_values=True,
        )
        self._splitter = CsvSplitter(self._options)
        self._time_parser = TimeParser(options.timestamp_formats)
        self._header = list(options.column_names or self._read_header())
        self._names = _name_columns(self._header)
        # In a file with one column, an empty line is a null value.
        self._parse_options.ignore_empty_lines = len(self._header) > 1
        self._first_chunk = next((each for each in self._read_chunks() if each.strip(b"\r\n")), b"")
        infer_types = partial(self._parse_chunk, options=self._build_convert_options({}))
        self._sample: pa.RecordBatch | None = None
        try:
            [inferred] = self._map_chunks(infer_types, [self._first_chunk])
        except pa.ArrowInvalid as error:
            # The message has the row, which splits at a comma although the header did not.
            if self._has_default_delimiter and set(";|\t") & set(str(error)) & set(self._header[0]):
                self._check_delimiter()
            raise
        self.inferred_schema = inferred.schema
        self._sample = self._parse_texts(self._first_chunk) if inferred.num_rows else None

    def read_texts(self) -> Iterator[pa.RecordBatch]:
        """Yield all columns as binary values."""
        return self._map_chunks(self._parse_texts, self._read_chunks())

    def list_quoted_columns(self) -> list[str]:
        """Return the columns whose first value is in quotes, which is how export writes strings."""
        if self._sample is None:
            return []
        options = self._build_convert_options(dict.fromkeys(self._names, pa.binary()))
        # The parser shows quotes in one way only: a quoted value is not a null marker.
        options.quoted_strings_can_be_null = False
        first_values = [each.drop_null()[:1].to_pylist() for each in self._sample.columns]
        options.null_values = [*options.null_values, *chain.from_iterable(first_values)]
        batch = self._parse_chunk(self._first_chunk, options)
        return [
            name
            for index, name in enumerate(self.inferred_schema.names)
            if batch[index].null_count <= self._sample[index].null_count
        ]

    def infer_types(self, columns: Collection[str] | None) -> dict[str, pa.DataType]:
        """Return the types that no option gives. A column without sampled values has type null."""
        return {
            field.name: field.type if field.type == pa.null() else self._choose_type(index)
            for index, field in enumerate(self.inferred_schema)
            if field.name not in self._options.column_types
            and field.name in (columns or self._names)
        }

    def open_batches(
        self,
        columns: Collection[str] | None,
        array_schema: pa.Schema | None,
        is_keys_file: bool,
        range_index: RangeIndexOption,
    ) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        """Parse with the types of `array_schema`. Columns outside `columns` stay binary.

        The schema omits unnamed row numbers and empty columns that the array does not need.
        """
        names, array_names = self._names, set(array_schema.names if array_schema else ())
        if self._has_default_delimiter and not array_names.issuperset(names):
            self._check_delimiter()
        fillers = self._find_filler_columns()
        label_names = [UNNAMED_INDEX_COLUMN, names[0]] if names[0] in fillers else []
        if is_keys_file and are_row_labels_keys(self._path, label_names, array_names, range_index):
            del fillers[names[0]]
        if (
            not self._header[0]
            and UNNAMED_INDEX_COLUMN in array_names
            and not (is_keys_file and names[0] in fillers)
        ):
            names[0] = UNNAMED_INDEX_COLUMN
        # With two columns, a title line also has one blank name.
        may_be_title = len(names) < 3 and not fillers and not array_names.issuperset(names)
        padding = list(self.inferred_schema)[len(names) - _count_padding_columns(self._header) :]
        may_be_title |= any(field.type != pa.null() for field in padding)
        _validate_header(self._path, self._header if may_be_title else names, self._options)
        types = _find_array_types(names, array_schema) if array_schema else {}
        omitted_types = {
            name: data_type
            for name, data_type in fillers.items()
            if is_keys_file or (array_schema and not columns and name not in types)
        }
        named_columns = {*self._options.column_types, *(columns or ())}
        # In a keys file, an empty column would match no row.
        if not is_keys_file:
            named_columns |= array_names
        omitted_types |= {f.name: f.type for f in padding if f.name not in named_columns}
        types |= omitted_types
        types |= {name: parse_type(text) for name, text in self._options.column_types.items()}
        types |= {name: pa.binary() for name in names if columns and name not in columns}
        inferred_names = {name for name in names if name not in types}
        if not self._options.column_names:
            warn_about_header(self._path, self.inferred_schema)
        schema = pa.schema(
            (name, types[name] if name in types else self._infer_type(index))
            for index, name in enumerate(names)
        )
        escaped_names = {f.name for f in schema if is_binary_type(f.type)} & {*(columns or names)}
        batches = self._convert_batches(schema, inferred_names, escaped_names)
        schema = pa.schema(field for field in schema if field.name not in omitted_types)
        return schema, prefetch_items(batches, _PREFETCHED_BATCH_COUNT)

    def _find_filler_columns(self) -> dict[str, pa.DataType]:
        """Return pandas' unnamed row numbers, or the empty column after a trailing delimiter."""
        types = self.inferred_schema.types
        return {
            self._names[index]: data_type
            for index, data_type in ((0, pa.int64()), (-1, pa.null()))
            if self._names[index] != self._header[index] and types[index] in (data_type, pa.null())
        }

    def _infer_type(self, index: int) -> pa.DataType:
        field, data_type = self.inferred_schema.field(index), self._choose_type(index)
        if data_type == field.type and self._sample is not None:
            warn_about_column(self._path, field, self._sample[index])
        elif field.type == pa.int64() and is_timestamp_or_date(data_type):
            message = "warning: integer column %r of %s loads as times; see --type"
            logger.warning(message, field.name, self._path)
        return data_type

    def _choose_type(self, index: int) -> pa.DataType:
        field = self.inferred_schema.field(index)
        if pa.types.is_binary(field.type):
            raise InvalidRequestError(
                f"column {field.name!r} of {self._path} is not valid UTF-8: pass --encoding"
            )
        if self._sample is None:
            return pa.string()
        texts, point = self._sample[index], self._options.decimal_point
        return self._infer_time_type(field, texts) or choose_type(field.type, texts, point)

    def _infer_time_type(self, field: pa.Field, texts: pa.Array) -> pa.DataType | None:
        """Return the type that the timestamp formats give a column, instead of that of `field`."""
        formats = self._options.timestamp_formats
        if not formats or (is_timestamp_or_date(field.type) and self._time_parser.accepts_iso):
            return None
        if field.type == pa.int64() and not self._can_infer_times_from_integers():
            return None
        try:
            return self._time_parser.infer_type(texts.view(pa.string()))
        except ValueError as error:
            message = self._format_column_error(field.with_type(pa.timestamp("s")), error)
            raise InvalidRequestError(message) from None

    def _can_infer_times_from_integers(self) -> bool:
        """A format also matches other numbers, above all a single directive such as %Y or %s."""
        types = map(parse_type, self._options.column_types.values())
        return not any(map(is_timestamp_or_date, types)) and all(
            each.count("%") > 1 for each in self._options.timestamp_formats
        )

    def _format_column_error(self, field: pa.Field, error: Exception) -> str:
        hint = ", or check --timestamp-format" if is_timestamp_or_date(field.type) else ""
        return (
            f"cannot read column {field.name!r} of {self._path}: {error}; "
            f"pass --type {field.name}=TYPE or --null{hint}"
        )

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
        self, schema: pa.Schema, inferred_names: Collection[str], escaped_names: Collection[str]
    ) -> Iterator[pa.RecordBatch]:
        options = self._build_convert_options(
            {each.name: _get_parsed_type(each.type) for each in schema}
            | dict.fromkeys(escaped_names, pa.binary())
        )
        checker, empty_row_count = CsvChecker(schema, inferred_names, self._options), 0

        count_names = {
            field.name
            for field in schema
            if pa.types.is_integer(field.type) or pa.types.is_duration(field.type)
        }.difference(inferred_names)
        text_options = self._build_convert_options(
            options.column_types | dict.fromkeys(count_names, pa.string())
        )

        if len(schema) == 1 and not (inferred_names or is_string_type(schema[0].type)):
            # In a file with one column, pandas writes null as "".
            options.quoted_strings_can_be_null = text_options.quoted_strings_can_be_null = True

        def convert_chunk(chunk: bytes) -> pa.RecordBatch:
            try:
                batch = self._parse_chunk(chunk, options)
            except pa.ArrowInvalid as error:
                match = _COUNT_ERROR_PATTERN.match(str(error))
                if not match or schema[int(match[1])].name not in count_names:
                    raise
                batch = self._parse_chunk(chunk, text_options)
            for index in map(schema.get_field_index, escaped_names):
                batch = batch.set_column(index, batch.field(index), unescape_bytes(batch[index]))
            columns = [self._convert_column(batch, *each) for each in enumerate(schema.types)]
            batch = pa.RecordBatch.from_arrays(columns, schema=schema)
            if checker.needs_check(chunk, batch):
                checker.check_values(batch, self._parse_chunk(chunk, checker.text_options))
            return batch

        try:
            for batch in self._map_chunks(convert_chunk, self._read_chunks()):
                empty_row_count += _count_empty_rows(batch)
                yield batch
        except ColumnValueError as error:
            field = schema.field(error.column_index)
            error_type = InferenceError if field.name in inferred_names else InvalidRequestError
            raise error_type(self._format_column_error(field, error)) from None
        for index, text in sorted(checker.rounded_texts.items()):
            message = "warning: column %r of %s loads as float%d, which rounds %r; see --type"
            field = schema.field(index)
            logger.warning(message, field.name, self._path, field.type.bit_width, text)
        if empty_row_count and len(schema) > 1:
            message = "warning: %s has lines with only delimiters; %d load as rows of nulls"
            logger.warning(message, self._path, empty_row_count)

    def _convert_column(self, batch: pa.RecordBatch, index: int, target: pa.DataType) -> pa.Array:
        if batch[index].type == target:
            return batch[index]
        try:
            if is_timestamp_or_date(target):
                return self._time_parser.parse_times(batch[index], target)
            if pa.types.is_duration(target):
                return parse_durations(batch[index], target)
            if pa.types.is_time(target) or is_binary_type(target):
                return convert_exactly(batch[index], pa.field(self._names[index], target))
            if isinstance(target, pa.UuidType):
                return parse_uuids(batch[index])
            # Their package imports the SQL parser, which other loads do not need.
            from shardwire.expressions.casts import convert_array
            from shardwire.expressions.rounding import parse_numbers
            from shardwire.files.text_values import parse_values

            if pa.types.is_float16(target):
                return convert_array(batch[index], target)
            texts = normalize_numbers(batch[index], self._options.decimal_point)
            return (parse_values if pa.types.is_integer(target) else parse_numbers)(texts, target)
        except ValueError as error:
            raise ColumnValueError(index, str(error)) from None

    def _map_chunks(
        self, parse_chunk: Callable[[bytes], pa.RecordBatch], chunks: Iterable[bytes]
    ) -> Iterator[pa.RecordBatch]:
        """Parse on several threads, which pyarrow does only for a whole file in memory."""
        row_count = self._options.skip_rows + (not self._options.column_names)
        try:
            for batch in map_parallel(
                parse_chunk, chunks, min(count_cores(), _MAX_THREAD_COUNT), len
            ):
                row_count += batch.num_rows
                yield batch
        except pa.ArrowInvalid as error:
            # Arrow counts rows from the start of the chunk.
            message = re.sub(
                r"(?<=Row #)\d+", lambda match: str(int(match[0]) + row_count), str(error), count=1
            )
            if match := re.match(r"In CSV column #(\d+): (.*)", message, re.DOTALL):
                raise ColumnValueError(int(match[1]), match[2]) from None
            raise pa.ArrowInvalid(message) from None

    def _split_file(self) -> Iterator[bytes]:
        stream = pa.transcoding_input_stream(
            pa.input_stream(self._path), self._options.encoding, "utf8"
        )
        return self._splitter.iterate_chunks(stream, BLOCK_BYTES)

    def _read_header(self) -> list[str]:
        header, _ = self._splitter.split_first_row(next(self._split_file(), b""))
        return list(self._parse_table(header, None, None).column_names)

    def _read_chunks(self) -> Iterator[bytes]:
        """Yield the rows after the header."""
        chunks = self._split_file()
        if not self._options.column_names:
            yield self._splitter.split_first_row(next(chunks, b""))[1]
        yield from chunks

    def _parse_texts(self, chunk: bytes) -> pa.RecordBatch:
        options = self._build_convert_options(dict.fromkeys(self._names, pa.binary()))
        return self._parse_chunk(chunk, options)

    def _parse_chunk(self, chunk: bytes, options: csv.ConvertOptions) -> pa.RecordBatch:
        table = self._parse_table(chunk, self._names, options).combine_chunks()
        [batch] = table.to_batches() or [pa.RecordBatch.from_pylist([], table.schema)]
        return batch

    def _parse_table(
        self, text: bytes, names: list[str] | None, options: csv.ConvertOptions | None
    ) -> pa.Table:
        # Arrow refuses empty input. Its default options ignore an empty line.
        text, parse_options = (text, self._parse_options) if text else (b"\n", None)
        # It also removes a byte order mark, which here is data.
        text = BOM_UTF8 + text if text.startswith(BOM_UTF8) else text
        read_options = csv.ReadOptions(use_threads=False, block_size=len(text), column_names=names)
        try:
            return csv.read_csv(pa.py_buffer(text), read_options, parse_options, options)
        except pa.ArrowInvalid as error:
            if not re.search(r"columns, got 1: [ \t]+$", str(error)):
                raise
        # A handler is set only now, because pyarrow prints a traceback if a row is not UTF-8.
        parse_options = copy(self._parse_options)
        parse_options.invalid_row_handler = lambda row: "skip" if row.text.isspace() else "error"
        return csv.read_csv(pa.py_buffer(text), read_options, parse_options, options)

    def _build_convert_options(self, column_types: Mapping[str, pa.DataType]) -> csv.ConvertOptions:
        options = self._options
        return csv.ConvertOptions(
            column_types=column_types,
            null_values=["", *options.null_values],
            strings_can_be_null=True,
            # Export writes null as an empty field and the empty string as "".
            quoted_strings_can_be_null=bool(options.null_values),
            decimal_point=options.decimal_point,
        )


def _find_array_types(names: list[str], array_schema: pa.Schema) -> dict[str, pa.DataType]:
    """Names match in any letter case, as those of keys do."""
    types = {field.name: get_plain_form(field.type) for field in array_schema}
    folded_types = {name.casefold(): data_type for name, data_type in types.items()}
    return {
        name: types.get(name, folded_types[name.casefold()])
        for name in names
        if name.casefold() in folded_types
    }


def _count_padding_columns(header: list[str]) -> int:
    """Count several blank names after the last column, as a spreadsheet saves for cleared cells."""
    blank_count = header.count("")
    is_padded = 1 < blank_count < len(header) and not any(header[-blank_count:])
    return blank_count if is_padded else 0


def _name_columns(header: list[str]) -> list[str]:
    """Name a pandas index, or the column after a trailing delimiter. Other gaps suggest a title."""
    has_gaps = len(header) < 2 or header.count("") > 1 or "" in header[1:-1]
    if has_gaps and not _count_padding_columns(header):
        return list(header)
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
