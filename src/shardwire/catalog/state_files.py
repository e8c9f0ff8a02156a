"""Records that a node keeps in its state directory."""

import asyncio
import logging
import os
import tempfile
from collections.abc import Iterable
from pathlib import Path

from shardwire.catalog.serialization import Record, decode_record, encode_record
from shardwire.errors import CorruptDataError, VersionMismatchError
from shardwire.system.checksum import compute_checksum

logger = logging.getLogger(__name__)

_SAVE_TIMEOUT_SECONDS = 0.5
# Precedes a checksum and the record. Releases up to 0.4.0 wrote only the record.
_MAGIC = b"SWSF"
_CHECKSUM_BYTES = 8


def _build_header(content: bytes) -> bytes:
    return _MAGIC + compute_checksum(content).to_bytes(_CHECKSUM_BYTES, "little")


def load_state_file(path: Path, record_type: type[Record]) -> Record | None:
    try:
        content = path.read_bytes()
        if content.startswith(_MAGIC):
            offset = len(_MAGIC) + _CHECKSUM_BYTES
            header, content = content[:offset], content[offset:]
            if header != _build_header(content):
                raise CorruptDataError("its checksum does not match")
        return decode_record(content, record_type)
    except FileNotFoundError:
        return None
    except (CorruptDataError, VersionMismatchError) as error:
        raise CorruptDataError(f"state file {path} is damaged: {error}") from None


def try_load_state_file(path: Path, record_type: type[Record]) -> Record | None:
    """For a record whose absence is safe: an unreadable or damaged file counts as absent."""
    try:
        return load_state_file(path, record_type)
    except (OSError, CorruptDataError) as error:
        logger.warning("cannot load %s: %s", path, error)
        return None


def save_state_file(
    path: Path, record: object, *, is_durable: bool = True, creates_directory: bool = True
) -> None:
    if creates_directory:
        path.parent.mkdir(parents=True, exist_ok=True)
    content = encode_record(record)
    replace_state_file(path, [_build_header(content) + content], is_durable=is_durable)


def replace_state_file(path: Path, chunks: Iterable[bytes], *, is_durable: bool = True) -> None:
    """Replace `path` atomically. With `is_durable`, power loss cannot leave it truncated."""
    file = tempfile.NamedTemporaryFile(dir=path.parent, prefix=path.name, delete=False)  # noqa: SIM115
    try:
        with file:
            for chunk in chunks:
                file.write(chunk)
            file.flush()
            if is_durable:
                os.fsync(file.fileno())
        os.replace(file.name, path)
    except OSError:
        os.unlink(file.name)
        raise


def try_save_state_file(
    path: Path, record: object, *, is_durable: bool = True, creates_directory: bool = True
) -> bool:
    """For a record that only a restart needs: a full disk must not stop the running node."""
    try:
        save_state_file(path, record, is_durable=is_durable, creates_directory=creates_directory)
    except OSError as error:
        # The directory's owner reports that it is missing.
        if creates_directory or not isinstance(error, FileNotFoundError):
            logger.warning("cannot save %s: %s", path, error)
        return False
    return True


class StateFileWriter:
    """Keeps a file at its latest record. A hanging disk blocks one thread, and no caller."""

    def __init__(self, path: Path, *, is_durable: bool = True) -> None:
        self._path = path
        self._is_durable = is_durable
        self._record: object = None
        self._saved_record: object = None
        self._writing: asyncio.Task[None] | None = None
        self._deadline = 0.0

    async def save_record(self, record: object) -> None:
        """`record` must not change afterward. The next call repeats a write that has failed."""
        self._record, now = record, asyncio.get_running_loop().time()
        if self._writing is None or self._writing.done():
            # Another program can delete a file in shared memory, where `exists` cannot block.
            if not self._is_durable and not os.path.exists(self._path):
                self._saved_record = None
            self._writing = asyncio.create_task(self._write_records())
            self._deadline = now + _SAVE_TIMEOUT_SECONDS
        await asyncio.wait([self._writing], timeout=max(0, self._deadline - now))

    async def _write_records(self) -> None:
        while (record := self._record) != self._saved_record and await asyncio.to_thread(
            try_save_state_file,
            self._path,
            record,
            is_durable=self._is_durable,
            # Only the store can tell its deleted directory from a renamed one, which may return.
            creates_directory=self._is_durable,
        ):
            self._saved_record = record
