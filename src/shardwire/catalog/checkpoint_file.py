"""The file of a checkpoint: one record, in which each entry has a checksum of its own.

A checksum of the whole file would also reject its intact entries.
"""

import logging
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from operator import attrgetter
from pathlib import Path
from tempfile import SpooledTemporaryFile

import msgspec
from msgspec import Struct

from shardwire.catalog.backend import Entry
from shardwire.catalog.serialization import FORMAT_VERSION, encode_record
from shardwire.catalog.state_files import replace_state_file, try_load_state_file
from shardwire.system.checksum import compute_checksum

logger = logging.getLogger(__name__)

_BUFFER_BYTES = 1 << 20
# MessagePack's headers of a map with three items, and of an array with a 32-bit length.
_MAP_HEADER, _pack_array_header = b"\x83", partial(struct.pack, ">BI", 0xDD)


class CatalogCheckpoint(Struct, frozen=True):
    """Reflects every transaction up to `revision`, and possibly parts of later ones."""

    revision: int = 0
    entries: tuple[Entry, ...] = ()


class _CheckpointFile(CatalogCheckpoint, frozen=True):
    # That of the revision, and then that of each entry. Releases up to 0.4.0 wrote none.
    checksums: tuple[int, ...] | None = None


def _compute_checksum(item: int | Entry) -> int:
    return compute_checksum(encode_record(item))


class CheckpointSpool:
    """Encodes a _CheckpointFile in parts. Its temporary files have no name, so none can remain."""

    def __init__(self, path: Path) -> None:
        self._path = path
        create_file = partial(SpooledTemporaryFile[bytes], _BUFFER_BYTES, dir=str(path.parent))
        self._entries, self._checksums = create_file(), create_file()
        self._entry_count = 0

    def add_entries(self, entries: Iterable[Entry]) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        for entry in entries:
            self._entries.write(msgspec.msgpack.encode(entry))
            self._checksums.write(msgspec.msgpack.encode(_compute_checksum(entry)))
            self._entry_count += 1

    def replace_file(self, revision: int) -> None:
        replace_state_file(self._path, self._iterate_chunks(revision))

    def close(self) -> None:
        for file in (self._entries, self._checksums):
            with suppress(OSError):
                file.close()

    def _iterate_chunks(self, revision: int) -> Iterator[bytes]:
        encode, count = msgspec.msgpack.encode, self._entry_count
        yield bytes([FORMAT_VERSION]) + _MAP_HEADER + encode("revision") + encode(revision)
        checksum = encode(_compute_checksum(revision))
        for header, file in (
            (encode("entries") + _pack_array_header(count), self._entries),
            (encode("checksums") + _pack_array_header(count + 1) + checksum, self._checksums),
        ):
            yield header
            file.seek(0)
            yield from iter(partial(file.read, _BUFFER_BYTES), b"")


def load_checkpoint_file(path: Path) -> CatalogCheckpoint:
    """A damaged checkpoint covers no revision, but keeps its intact entries for `force`."""
    file = try_load_state_file(path, _CheckpointFile) or _CheckpointFile()
    revision, entries = file.revision, file.entries
    checksums = (_compute_checksum(revision), *map(_compute_checksum, entries))
    if file.checksums not in (None, checksums):
        logger.warning("checkpoint %s is damaged", path)
        expected, pairs = set(file.checksums or ()), zip(entries, checksums[1:], strict=True)
        revision, entries = 0, tuple(entry for entry, checksum in pairs if checksum in expected)
    return CatalogCheckpoint(revision, tuple(sorted(entries, key=attrgetter("key"))))
