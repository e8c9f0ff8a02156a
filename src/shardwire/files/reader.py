"""Files as one Arrow stream, read in bounded memory."""

import logging
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from shardwire.config import count_cores
from shardwire.errors import InvalidRequestError
from shardwire.files.formats import DELIMITERS, CsvOptions, FileFormat, infer_format
from shardwire.files.parquet_reader import estimate_logical_bytes, open_parquet

logger = logging.getLogger(__name__)

# Consecutive rows of one file. An open part decodes a bounded number of batches in advance.
_Part = Iterable[pa.RecordBatch]

_MAX_OPEN_PART_COUNT = 3
_ARROW_FILE_MAGIC = b"ARROW1"
_ARCHIVE_MAGICS = (b"PK\x03\x04", b"\xfd7zXZ\x00")
_MAX_MAGIC_BYTES = 6


def open_files(
    paths: Sequence[Path], file_format: FileFormat | None, csv_options: CsvOptions
) -> pa.RecordBatchReader:
    """Concatenate files that have the same schema. `file_format=None` infers each format."""
    for path in paths:
        if not path.is_file():
            raise InvalidRequestError(f"{path} does not exist or is not a regular file")
        if _read_magic(path).startswith(_ARCHIVE_MAGICS):
            raise InvalidRequestError(
                f"{path} is a ZIP or XZ archive or an Excel workbook: extract or convert it first"
            )
    with _convert_errors(paths[0]):
        first_file = _open_file(paths[0], file_format, csv_options)
    schema = first_file[0]

    def open_parts() -> Iterator[tuple[Path, _Part]]:
        for index, path in enumerate(paths):
            with _convert_errors(path):
                actual, parts = _open_file(path, file_format, csv_options) if index else first_file
                if actual != schema:
                    raise InvalidRequestError(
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
    path: Path, file_format: FileFormat | None, csv_options: CsvOptions
) -> tuple[pa.Schema, Iterable[_Part]]:
    file_format = file_format or infer_format(path)
    if file_format not in DELIMITERS and csv_options != CsvOptions():
        logger.warning("warning: CSV options do not apply to the %s file %s", file_format, path)
    if file_format == FileFormat.PARQUET:
        return open_parquet(path)
    if file_format in DELIMITERS:
        # It imports pyarrow.compute, which takes 60 ms.
        from shardwire.files.csv_reader import open_csv

        schema, batches = open_csv(path, DELIMITERS[file_format], csv_options)
        return schema, [batches]
    reader = _open_arrow(path)
    return reader.schema, [reader]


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
