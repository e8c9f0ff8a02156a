"""Keeps the bitmaps of a count for the chunks that follow, and for pulls with the same filter."""

from collections import deque
from collections.abc import Hashable, Sequence
from weakref import WeakKeyDictionary

import numpy as np

from shardwire.checksum import compute_checksum
from shardwire.encoding import Selections
from shardwire.encoding.jit import Words
from shardwire.expressions import Filter
from shardwire.locks import create_short_lock

# An extent's words, or ALL_ROWS or NO_ROWS.
Bitmap = Words | int
# A bitmap's bytes and their checksum, because it can stay in memory for as long as a block.
_Entry = tuple[bytes, int] | int

_MIN_BUDGET_BYTES = 64 << 20
# A bitmap of a whole table with 80 bytes a row takes 1/640 of the table's memory.
_MEMORY_SHARE = 1 / 128
_ENTRY_BYTES = 256


class BitmapCache:
    """Thread-safe. It evicts the oldest batches first."""

    def __init__(self, node_memory_bytes: int) -> None:
        self._free_bytes = max(_MIN_BUDGET_BYTES, int(node_memory_bytes * _MEMORY_SHARE))
        self._lock = create_short_lock()
        self._bitmaps = WeakKeyDictionary[Filter, dict[Hashable, _Entry]]()
        self._batches: deque[tuple[dict[Hashable, _Entry], Sequence[Hashable], int]] = deque()

    def get_bitmaps(self, row_filter: Filter, keys: Sequence[Hashable]) -> list[Bitmap | None]:
        """Return verified copies, and None for a bitmap that is absent or corrupt."""
        with self._lock:
            entries = list(map(self._bitmaps.get(row_filter, {}).get, keys))
        return [_load_bitmap(*entry) if isinstance(entry, tuple) else entry for entry in entries]

    def add_selections(
        self, row_filter: Filter, keys: Sequence[Hashable], selections: Selections
    ) -> list[Bitmap]:
        stops = selections.offsets + (selections.row_counts + 63) // 64
        bitmaps: list[Bitmap] = [
            start if start < 0 else selections.words[start:stop]
            for start, stop in zip(selections.offsets.tolist(), stops.tolist(), strict=True)
        ]
        added: list[_Entry] = [
            bitmap if isinstance(bitmap, int) else (bitmap.tobytes(), compute_checksum(bitmap))
            for bitmap in bitmaps
        ]
        byte_count = _ENTRY_BYTES * len(keys)
        byte_count += sum(len(entry[0]) for entry in added if isinstance(entry, tuple))
        with self._lock:
            entries = self._bitmaps.setdefault(row_filter, {})
            entries.update(zip(keys, added, strict=True))
            self._batches.append((entries, keys, byte_count))
            self._free_bytes -= byte_count
            while self._free_bytes < 0:
                entries, keys, byte_count = self._batches.popleft()
                self._free_bytes += byte_count
                for key in keys:
                    entries.pop(key, None)
        return bitmaps


def _load_bitmap(content: bytes, checksum: int) -> Words | None:
    copy = bytearray(content)
    return np.frombuffer(copy, np.int64) if compute_checksum(copy) == checksum else None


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
