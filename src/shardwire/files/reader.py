"""Files as one Arrow stream, read in bounded memory."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from shardwire.errors import InvalidRequestError
from shardwire.files.csv_reader import open_csv
from shardwire.files.formats import DELIMITERS, CsvOptions, FileFormat, infer_format

_BATCH_BYTES = 16 << 20
_MAX_BATCH_ROWS = 131_072
_ARROW_FILE_MAGIC = b"ARROW1"


def open_files(
    paths: Sequence[Path], file_format: FileFormat | None, csv_options: CsvOptions
) -> pa.RecordBatchReader:
    """Concatenate files that have the same schema. `file_format=None` infers each format."""
    for path in paths:
        if not path.is_file():
            raise InvalidRequestError(f"{path} does not exist or is not a regular file")
    with _convert_errors(paths[0]):
        first_reader = _open_file(paths[0], file_format, csv_options)
    schema = first_reader.schema

    def read_batches() -> Iterator[pa.RecordBatch]:
        for index, path in enumerate(paths):
            with _convert_errors(path):
                reader = _open_file(path, file_format, csv_options) if index else first_reader
                if reader.schema != schema:
                    raise InvalidRequestError(
                        f"{path} has columns ({_format_schema(reader.schema)}), "
                        f"but {paths[0]} has ({_format_schema(schema)})"
                    )
                yield from reader

    return pa.RecordBatchReader.from_batches(schema, read_batches())


def count_rows(paths: Sequence[Path], file_format: FileFormat | None) -> int | None:
    """Return the total row count if every file's metadata contains it, otherwise None."""
    row_count = 0
    for path in paths:
        if (file_format or infer_format(path)) != FileFormat.PARQUET:
            return None
        with _convert_errors(path):
            row_count += pq.read_metadata(path).num_rows
    return row_count


def _open_file(
    path: Path, file_format: FileFormat | None, csv_options: CsvOptions
) -> pa.RecordBatchReader:
    file_format = file_format or infer_format(path)
    if file_format in DELIMITERS:
        return open_csv(path, DELIMITERS[file_format], csv_options)
    return _open_parquet(path) if file_format == FileFormat.PARQUET else _open_arrow(path)


def _open_parquet(path: Path) -> pa.RecordBatchReader:
    # pre_buffer would keep every row group that has been read in memory.
    file = pq.ParquetFile(path, buffer_size=1 << 20, pre_buffer=False)
    row_groups = map(file.metadata.row_group, range(file.num_row_groups))
    row_bytes = max(
        (group.total_byte_size // group.num_rows for group in row_groups if group.num_rows),
        default=0,
    )
    batch_rows = min(_MAX_BATCH_ROWS, _BATCH_BYTES // (row_bytes + 1) + 1)
    return pa.RecordBatchReader.from_batches(file.schema_arrow, file.iter_batches(batch_rows))


def _open_arrow(path: Path) -> pa.RecordBatchReader:
    # The suffix .arrow is in use for both the file and the stream format.
    with open(path, "rb") as file:
        is_stream = file.read(len(_ARROW_FILE_MAGIC)) != _ARROW_FILE_MAGIC
    if is_stream:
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
