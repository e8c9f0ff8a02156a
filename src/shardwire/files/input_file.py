"""One input file of any format, with the column types that an array can store."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from shardwire.client.arguments import RangeIndexOption
from shardwire.errors import InvalidRequestError
from shardwire.files.arrow_reader import open_arrow
from shardwire.files.formats import DELIMITERS, CsvOptions, FileFormat
from shardwire.files.parquet_reader import open_parquet, sample_column
from shardwire.model.leaves import has_nested_type, list_leaf_types, map_leaf_types
from shardwire.model.schema import is_vector_type, replace_json_types

# Consecutive rows of one file. An open part decodes a bounded number of batches in advance.
Part = Iterable[pa.RecordBatch]

_ARCHIVE_MAGICS = (b"PK\x03\x04", b"\xfd7zXZ\x00")
_MAX_MAGIC_BYTES = 6


@dataclass(frozen=True)
class ReadOptions:
    csv_options: CsvOptions
    columns: Sequence[str] | None
    # That of the array to which the rows are appended, or from which keys select.
    array_schema: pa.Schema | None
    is_keys_file: bool
    range_index: RangeIndexOption
    int96_unit: str


@dataclass(frozen=True)
class InputFile:
    path: Path
    file_format: FileFormat

    def open_parts(self, options: ReadOptions) -> tuple[pa.Schema, Iterable[Part]]:
        """The batches have the file's own types, which the reader converts to the schema's."""
        columns = options.columns
        if self.file_format in DELIMITERS:
            # It imports pyarrow.compute, which takes 60 ms.
            from shardwire.files.csv_reader import CsvFile

            file = CsvFile(self.path, DELIMITERS[self.file_format], options.csv_options)
            schema, batches = file.open_batches(
                columns, options.array_schema, options.is_keys_file, options.range_index
            )
            return schema, [batches]
        parts: Iterable[Part]
        if self.file_format == FileFormat.PARQUET:
            schema, parts = open_parquet(self.path, columns, options.int96_unit)
            if options.array_schema:
                schema, parts = self._convert_intervals(schema, parts, options.array_schema)
        else:
            reader = open_arrow(self.path)
            schema, parts = reader.schema, [reader]
        schema = replace_json_types(schema)
        # An existing array says which columns are vectors.
        return schema if options.array_schema else self._infer_vector_types(schema, columns), parts

    def _convert_intervals(
        self, schema: pa.Schema, parts: Iterable[Part], array_schema: pa.Schema
    ) -> tuple[pa.Schema, Iterable[Part]]:
        """DuckDB saves a duration as an INTERVAL."""
        names = {
            field.name for field in array_schema if has_nested_type(field.type, pa.DurationType)
        }
        if not names:
            return schema, parts
        flags = (each.converted_type == "INTERVAL" for each in pq.read_metadata(self.path).schema)
        leaves = {f.name: list(islice(flags, len(list_leaf_types(f.type)))) for f in schema}
        if not (intervals := {name: leaves[name] for name in names if any(leaves.get(name, ()))}):
            return schema, parts
        # It imports pyarrow.compute, which takes 60 ms.
        from shardwire.files.durations import convert_intervals

        def convert_field(field: pa.Field) -> pa.Field:
            flags, duration = iter(intervals.get(field.name, ())), pa.duration("ms")
            data_type = map_leaf_types(lambda t: duration if next(flags, False) else t, field.type)
            return field.with_type(data_type)

        fields = map(convert_field, schema)
        converted = ((convert_intervals(batch, intervals) for batch in part) for part in parts)
        return pa.schema(fields, schema.metadata), converted

    def count_rows(self) -> int:
        if self.file_format == FileFormat.PARQUET:
            return int(pq.read_metadata(self.path).num_rows)
        return sum(map(len, open_arrow(self.path)))

    def has_only_nulls(self, name: str) -> bool:
        """Return False also for a CSV file, and for a column that the file does not store."""
        if self.file_format in DELIMITERS:
            return False
        with convert_errors(self.path):
            samples = self._sample_column(name)
            return samples is not None and all(each.null_count == len(each) for each in samples)

    def _sample_column(self, name: str) -> Iterator[pa.Array] | None:
        if self.file_format == FileFormat.PARQUET:
            return sample_column(self.path, name)
        reader = open_arrow(self.path)
        return (batch[name] for batch in reader) if name in reader.schema.names else None

    def _infer_vector_types(self, schema: pa.Schema, columns: Sequence[str] | None) -> pa.Schema:
        """Most programs save vectors as lists. A column is one if all its lists have one length."""
        for index, field in enumerate(schema):
            is_list = pa.types.is_list(field.type) or pa.types.is_large_list(field.type)
            is_selected = is_list and (columns is None or field.name in columns)
            if is_selected and is_vector_type(pa.list_(field.type.value_type, 1)):
                samples = self._sample_column(field.name) or ()
                if length := _find_common_length(samples):
                    vector_type = pa.list_(field.type.value_type, length)
                    schema = schema.set(index, field.with_type(vector_type))
        return schema


def _find_common_length(batches: Iterable[pa.Array]) -> int | None:
    lengths: set[int] = set()
    for lists in batches:
        lengths.update(lists.value_lengths().drop_null().unique().to_pylist())
        if len(lengths) > 1:
            return None
    return next(iter(lengths), None)


def check_regular_file(path: Path) -> None:
    if not path.is_file():
        raise InvalidRequestError(f"{path} does not exist or is not a regular file")
    with convert_errors(path), open(path, "rb") as file:
        magic = file.read(_MAX_MAGIC_BYTES)
    if magic.startswith(_ARCHIVE_MAGICS):
        raise InvalidRequestError(
            f"{path} is a ZIP or XZ archive or an Excel workbook: extract or convert it first"
        )


@contextmanager
def convert_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeError as error:
        raise InvalidRequestError(f"cannot read {path}: {error}; pass --encoding") from None
    except (pa.ArrowException, OSError, ValueError, LookupError) as error:
        is_parse_error = "CSV parse error" in str(error)
        hint = "; check --delimiter, --skip-rows and --encoding" if is_parse_error else ""
        raise InvalidRequestError(f"cannot read {path}: {error}{hint}") from None
