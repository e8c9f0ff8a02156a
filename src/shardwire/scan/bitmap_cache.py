"""Keeps the bitmaps of a count for the chunks that follow, and for pulls with the same filter.

All processes of a node share one ring of records and one hash table of their positions.

- There is no lock, so a killed or paused process blocks no other.
- A reader copies a record, and then verifies its key and its checksum. A record that is
  overwritten, incomplete or corrupt is therefore a miss, and the filter is evaluated again.
"""

import mmap
import os
import struct
from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from shardwire.bulk.shared_memory import create_shared_memory
from shardwire.encoding import Selections
from shardwire.encoding.jit import Words
from shardwire.system.checksum import compute_checksum

# An extent's words, or ALL_ROWS or NO_ROWS.
Bitmap = Words | int

KEY_BYTES = 16

_MIN_RING_BYTES = 64 << 20
# A bitmap of a whole table with 80 bytes a row takes 1/640 of the table's memory.
_MEMORY_SHARE = 1 / 128
_RING_BYTES_PER_SLOT = 512
_SLOTS_PER_BUCKET = 8
_MADV_POPULATE_WRITE = 23
# Each slot has a part of a key, and the record's position among all bytes ever written.
_SLOT = struct.Struct("<2Q")
_BUCKET = struct.Struct(f"<{2 * _SLOTS_PER_BUCKET}Q")
# The checksum of the rest of the record, the key, and the word count or a bitmap without words.
_CHECKSUM, _HEADER = struct.Struct("<Q"), struct.Struct(f"<{KEY_BYTES}sq")
_WORDS_OFFSET = _CHECKSUM.size + _HEADER.size


class BitmapCache:
    """It evicts the oldest records first. A bulk process receives it by reference."""

    def __init__(self, node_memory_bytes: int) -> None:
        self._ring_bytes = max(_MIN_RING_BYTES, int(node_memory_bytes * _MEMORY_SHARE)) & -8
        self._bucket_count = self._ring_bytes // (_RING_BYTES_PER_SLOT * _SLOTS_PER_BUCKET)
        self._memory = create_shared_memory(self._ring_bytes + self._bucket_count * _BUCKET.size)

    def get_bitmap(self, key: bytes, row_count: int) -> Bitmap | None:
        """Return a verified copy, or None if the bitmap is absent or corrupt."""
        _, tag, tags, positions = self._read_bucket(key)
        if tag not in tags:
            return None
        record = memoryview(bytearray(_WORDS_OFFSET + (row_count + 63) // 64 * 8))
        os.preadv(self._memory.descriptor, [record], positions[tags.index(tag)] % self._ring_bytes)
        stored_key, size = _HEADER.unpack_from(record, _CHECKSUM.size)
        content = record[_CHECKSUM.size : _WORDS_OFFSET + 8 * max(size, 0)]
        if stored_key != key or _CHECKSUM.unpack_from(record)[0] != compute_checksum(content):
            return None
        return int(size) if size < 0 else np.frombuffer(record[_WORDS_OFFSET:], np.int64)

    def add_bitmaps(self, keys: Sequence[bytes], bitmaps: Sequence[Bitmap]) -> None:
        contents = [
            _HEADER.pack(key, bitmap)
            if isinstance(bitmap, int)
            else _HEADER.pack(key, len(bitmap)) + bitmap.data
            for key, bitmap in zip(keys, bitmaps, strict=True)
        ]
        records = b"".join(
            part for each in contents for part in (_CHECKSUM.pack(compute_checksum(each)), each)
        )
        if (position := self._reserve_bytes(len(records))) is None:
            return
        self._write_records(records, position % self._ring_bytes)
        for key, content in zip(keys, contents, strict=True):
            offset, tag, tags, positions = self._read_bucket(key)
            index = tags.index(tag) if tag in tags else positions.index(min(positions))
            _SLOT.pack_into(self._memory.buffer, offset + index * _SLOT.size, tag, position)
            position += _CHECKSUM.size + len(content)

    def _write_records(self, records: bytes, offset: int) -> None:
        """Writes to one file take turns, but processes fill their mappings in parallel."""
        buffer, start, stop = self._memory.buffer, offset & -mmap.PAGESIZE, offset + len(records)
        # Before Linux 5.14, each page costs a fault instead.
        with suppress(OSError):
            buffer.madvise(_MADV_POPULATE_WRITE, start, stop - start)
        buffer[offset:stop] = records

    def _reserve_bytes(self, byte_count: int) -> int | None:
        """The processes share one file description, whose offset is an atomic counter."""
        while byte_count <= self._ring_bytes // 2:
            # Position 0 marks an empty slot.
            position = os.lseek(self._memory.descriptor, byte_count, os.SEEK_CUR) - byte_count + 8
            if position % self._ring_bytes + byte_count <= self._ring_bytes:
                return position
        return None

    def _read_bucket(self, key: bytes) -> tuple[int, int, tuple[int, ...], tuple[int, ...]]:
        """Return the bucket's offset, the key's tag, and the tags and positions of the slots."""
        bucket_hash, tag = _SLOT.unpack(key)
        offset = self._ring_bytes + bucket_hash % self._bucket_count * _BUCKET.size
        slots = _BUCKET.unpack_from(self._memory.buffer, offset)
        return offset, tag, slots[::2], slots[1::2]


def split_bitmaps(selections: Selections) -> list[Bitmap]:
    stops = selections.offsets + (selections.row_counts + 63) // 64
    return [
        start if start < 0 else selections.words[start:stop]
        for start, stop in zip(selections.offsets.tolist(), stops.tolist(), strict=True)
    ]


def join_bitmaps(bitmaps: Sequence[Bitmap], row_counts: Sequence[int]) -> Selections:
    content, offsets = bytearray(), []
    for bitmap in bitmaps:
        if isinstance(bitmap, int):
            offsets.append(bitmap)
        else:
            offsets.append(len(content) // bitmap.itemsize)
            # Unlike np.concatenate, this keeps the GIL.
            content += bitmap.data
    return Selections(
        np.frombuffer(content, np.int64),
        np.array(offsets, np.int64),
        np.array(row_counts, np.int64),
    )
