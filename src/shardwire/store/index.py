"""The persistent list of sealed objects: a log of checksummed records in shared memory.

The process may be killed at any instruction, so each change is one atomic step:

- Adding appends a record. An incomplete last record was never acknowledged and is discarded.
- Removing overwrites the record's state byte, which needs no space on a full file system.
- Replacing adds and then removes. Of two live records with one ID, the later one is valid.
- Compaction writes a new file and renames it.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_64_intdigest

from shardwire.errors import InsufficientMemoryError, VersionMismatchError
from shardwire.model.metadata import generate_id
from shardwire.store.ranges import Range
from shardwire.store.segment import is_linked, open_private_file

FORMAT_VERSION = 1

_FILE_MAGIC = b"SWINDEX\0"
_FILE_HEADER = struct.Struct("<8sI16s")  # Magic, format version, incarnation.
_RECORD_MAGIC = b"\xf5SWREC\x9d"
_RECORD_HEADER = struct.Struct("<7scIQ")  # Magic, state, body size, body checksum.
_LIVE, _REMOVED = b"\x4c", b"\xd3"
_MIN_COMPACTION_BYTES = 32 << 10


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    id: str
    intent_id: str
    metadata: bytes
    # One BLOCK_ENTRY per block.
    block_table: bytes
    # The pages that the blocks occupy.
    ranges: tuple[Range, ...]
    # Objects can share pages only if they have the same group.
    sharing_group: int
    # Hashes of filters that select no row, recorded when their columns were discarded.
    exclusions: tuple[bytes, ...] = ()


_decoder = msgspec.msgpack.Decoder(Record)


def has_records(path: Path) -> bool:
    """Return whether the index at `path` may list an object. Any process can call this."""
    return path.exists() and path.stat().st_size > _FILE_HEADER.size


class Index:
    """Call `load` first. Not thread-safe."""

    def __init__(self, path: Path) -> None:
        self.incarnation = generate_id()
        self._path = path
        self._temporary_path = path.with_suffix(".new")
        self._temporary_path.unlink(missing_ok=True)
        self._descriptor = open_private_file(path)
        self._locations: dict[str, Range] = {}
        self._size = _FILE_HEADER.size
        self._live_bytes = 0

    def close(self) -> None:
        os.close(self._descriptor)

    def is_deleted(self) -> bool:
        return not is_linked(self._descriptor, self._path)

    def unlink_file(self) -> None:
        self._path.unlink(missing_ok=True)

    def recreate_file(self) -> None:
        self._rewrite()
        if self.is_deleted():
            raise InsufficientMemoryError(f"shared memory is full: cannot write {self._path}")

    def load(self, segment_size: int) -> list[Record]:
        """Return the live records. The incarnation changes if any were lost."""
        data = self._path.read_bytes()
        stored_incarnation = self._parse_file_header(data)
        records: dict[str, Record] = {}
        has_lost_records = False
        offset = _FILE_HEADER.size
        while 0 <= offset <= len(data) - _RECORD_HEADER.size:
            _, state, body_size, checksum = _RECORD_HEADER.unpack_from(data, offset)
            stop = offset + _RECORD_HEADER.size + body_size
            body = data[stop - body_size : stop]
            if xxh3_64_intdigest(body) != checksum:
                offset = data.find(_RECORD_MAGIC, offset + 1)
                has_lost_records |= offset >= 0 or stop <= len(data)
                continue
            if state == _LIVE:
                record = _decoder.decode(body)
                self._set_location(record.id, offset, stop)
                if record.ranges and record.ranges[-1][1] > segment_size:
                    has_lost_records = True
                    self.remove(record.id)
                    records.pop(record.id, None)
                else:
                    records[record.id] = record
            elif state != _REMOVED:
                has_lost_records = True
            self._size = offset = stop
        if stored_incarnation is None or has_lost_records:
            self._write(self._descriptor, self._build_file_header(), 0)
        else:
            self.incarnation = stored_incarnation
        os.ftruncate(self._descriptor, self._size)
        if has_lost_records:
            self._rewrite()
        return list(records.values())

    def add(self, *records: Record) -> None:
        """Add all the records or none, replacing any with the same ID."""
        entries = [
            _RECORD_HEADER.pack(_RECORD_MAGIC, _LIVE, len(body), xxh3_64_intdigest(body)) + body
            for body in map(msgspec.msgpack.encode, records)
        ]
        start = self._size
        try:
            self._write(self._descriptor, b"".join(entries), start)
        except InsufficientMemoryError:
            os.ftruncate(self._descriptor, start)
            raise
        for record, entry in zip(records, entries, strict=True):
            self._set_location(record.id, self._size, self._size + len(entry))
            self._size += len(entry)

    def remove(self, object_id: str) -> None:
        start, stop = self._locations.pop(object_id)
        os.pwrite(self._descriptor, _REMOVED, start + len(_RECORD_MAGIC))
        self._live_bytes -= stop - start

    def compact(self) -> None:
        """Drop removed records once they make up most of the file."""
        if not self._locations:
            self._size = _FILE_HEADER.size
            os.ftruncate(self._descriptor, self._size)
        elif self._size > 2 * self._live_bytes + _MIN_COMPACTION_BYTES and not self.is_deleted():
            self._rewrite()

    def _rewrite(self) -> None:
        with open(self._descriptor, "rb", closefd=False) as file:
            file.seek(0)
            old_data = file.read()
        new_data = bytearray(self._build_file_header())
        locations = {}
        for object_id, (start, stop) in self._locations.items():
            locations[object_id] = (len(new_data), len(new_data) + stop - start)
            new_data += old_data[start:stop]
        descriptor = open_private_file(self._temporary_path)
        # On a full file system the old file stays valid, and a later call tries again.
        with suppress(InsufficientMemoryError):
            self._write(descriptor, new_data, 0)
            self._temporary_path.replace(self._path)
            descriptor, self._descriptor = self._descriptor, descriptor
            self._locations, self._size = locations, len(new_data)
        os.close(descriptor)
        self._temporary_path.unlink(missing_ok=True)

    def _set_location(self, object_id: str, start: int, stop: int) -> None:
        if object_id in self._locations:
            self.remove(object_id)
        self._locations[object_id] = (start, stop)
        self._live_bytes += stop - start

    def _build_file_header(self) -> bytes:
        return _FILE_HEADER.pack(_FILE_MAGIC, FORMAT_VERSION, bytes.fromhex(self.incarnation))

    def _parse_file_header(self, data: bytes) -> str | None:
        if len(data) < _FILE_HEADER.size or not data.startswith(_FILE_MAGIC):
            return None
        _, format_version, incarnation = _FILE_HEADER.unpack_from(data)
        if format_version != FORMAT_VERSION:
            raise VersionMismatchError(
                f"store index {self._path} has format version {format_version}; "
                f"this release supports version {FORMAT_VERSION}"
            )
        return str(incarnation.hex())

    def _write(self, descriptor: int, data: bytes | bytearray, offset: int) -> None:
        message = f"shared memory is full: cannot write {len(data)} bytes to {self._path}"
        try:
            written_bytes = os.pwrite(descriptor, data, offset)
        except OSError as error:
            raise InsufficientMemoryError(f"{message}: {error}") from error
        if written_bytes < len(data):
            raise InsufficientMemoryError(message)
