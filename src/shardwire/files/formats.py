"""File formats and their options. This module does not import pyarrow."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

from shardwire.errors import InvalidRequestError


class FileFormat(StrEnum):
    PARQUET = "parquet"
    ARROW = "arrow"
    ARROW_STREAM = "arrows"
    CSV = "csv"
    TSV = "tsv"


DELIMITERS = {FileFormat.CSV: ",", FileFormat.TSV: "\t"}
COMPRESSION_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
# Bounds the memory that an unclosed quote takes.
MAX_CSV_ROW_BYTES = 128 << 20
_FORMATS_BY_SUFFIX = {
    **{f".{file_format}": file_format for file_format in FileFormat},
    ".pq": FileFormat.PARQUET,
    ".feather": FileFormat.ARROW,
    ".ipc": FileFormat.ARROW,
}


@dataclass(frozen=True, kw_only=True)
class CsvOptions:
    # None selects the format's delimiter.
    delimiter: str | None = None
    encoding: str = "utf8"
    skip_rows: int = 0
    # For a file without a header row.
    column_names: Sequence[str] | None = None
    # Maps a column to a type name such as "int32" or "decimal(12,2)".
    column_types: Mapping[str, str] = field(default_factory=dict)
    null_values: Sequence[str] = ()
    decimal_point: str = "."
    timestamp_formats: Sequence[str] = ()
    has_quoting: bool = True
    escape_character: str | None = None


class InferenceError(InvalidRequestError):
    """The types that were inferred from the first rows do not fit later rows or files."""


def infer_format(path: Path) -> FileFormat:
    """Return the format that the file name implies, ignoring a compression suffix."""
    suffix = (Path(path.stem) if path.suffix in COMPRESSION_CODECS else path).suffix.lower()
    if suffix not in _FORMATS_BY_SUFFIX:
        raise InvalidRequestError(
            f"cannot infer the format of {path}: pass --format with one of {', '.join(FileFormat)}"
        )
    return _FORMATS_BY_SUFFIX[suffix]
