"""A backup file: the size and checksum of its header, the header, and any blocks."""

import os
import struct
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from io import BufferedReader
from pathlib import Path

from shardwire.catalog.serialization import Record, decode_record, encode_record
from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.system.checksum import compute_checksum

_PREFIX = struct.Struct("<IQ")


class FileAccessError(DataUnavailableError):
    """The operating system refused or failed an operation on a backup file."""


class MissingFileError(FileAccessError):
    """The file is known to be absent."""


def encode_header(header: object) -> bytes:
    content = encode_record(header)
    return _PREFIX.pack(len(content), compute_checksum(content)) + content


def write_file(path: Path, parts: Iterable[bytes | memoryview]) -> None:
    """Give `path` its whole content or none, with mode 0600. The caller syncs the directory."""
    with convert_os_errors(path):
        descriptor, temporary_path = tempfile.mkstemp(".tmp", dir=path.parent)
        try:
            with open(descriptor, "wb") as file:
                file.writelines(parts)
                file.flush()
                os.fsync(descriptor)
                _evict_pages(descriptor)
            os.replace(temporary_path, path)
        except BaseException:
            Path(temporary_path).unlink(missing_ok=True)
            raise


@contextmanager
def open_file(path: Path, header_type: type[Record]) -> Iterator[tuple[Record, BufferedReader]]:
    """Provide the header and the rest. A CorruptDataError from the body gets the file's name."""
    with convert_os_errors(path), open(path, "rb") as file:
        try:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_SEQUENTIAL)
            size, checksum = _PREFIX.unpack(file.read(_PREFIX.size).ljust(_PREFIX.size))
            content = file.read(min(size, os.fstat(file.fileno()).st_size))
            if compute_checksum(content) != checksum or len(content) != size:
                raise CorruptDataError("its header does not match its checksum")
            yield decode_record(content, header_type), file
            if file.read(1):
                raise CorruptDataError("it is longer than its header states")
        except CorruptDataError as error:
            raise CorruptDataError(f"backup file {path} is damaged: {error}") from None
        _evict_pages(file.fileno())


def read_header(path: Path, header_type: type[Record]) -> Record:
    """Read a file that has no blocks."""
    with open_file(path, header_type) as (header, _):
        return header


def list_directory(path: Path) -> list[str]:
    """Return no names for an absent directory. Path.exists and Path.glob hide other errors too."""
    try:
        return os.listdir(path)
    except FileNotFoundError:
        return []


@contextmanager
def convert_os_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        error_type = MissingFileError if isinstance(error, FileNotFoundError) else FileAccessError
        raise error_type(
            f"cannot access backup file {error.filename or path}: {error.strerror}"
        ) from None


def _evict_pages(descriptor: int) -> None:
    """A nearly full node has no memory for a page cache."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
