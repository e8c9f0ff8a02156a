"""An extent's history: how updates and deletes derived its rows from earlier ones.

- An edit states that the rows of `origin` are those of `parent`, less or apart from some rows.
  That stays true in every version, backup and copy, because an origin is never used again.
- Any edit may be forgotten, and an update may list more rows than it changed. Either only makes a
  refresh move more rows.

The stored form is a count, a search key for each run of each parent, and the compressed edits.
"""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardwire.model.metadata import Lineage

# Holds about 130 updates of one row, or deletes of 3,000 scattered rows.
MAX_HISTORY_BYTES = 4096
_COUNT_BYTES = 4

# The start and the stop of each run of rows in turn.
RunBounds = NDArray[np.int32]


class Edit(msgspec.Struct, frozen=True, array_like=True):
    origin: str
    parent: Lineage
    # The columns that an update changed. None for a delete.
    field_ids: tuple[str, ...] | None
    # The output of encode_runs, for rows counted from the start of `parent`.
    runs: bytes


_decode_edits = msgspec.msgpack.Decoder(list[Edit]).decode


def find_runs(rows: NDArray[np.integer]) -> RunBounds:
    """`rows` are sorted and distinct."""
    gaps = np.flatnonzero(np.diff(rows) != 1)
    inner = np.column_stack([rows[gaps] + 1, rows[gaps + 1]]).ravel()
    return np.concatenate([rows[:1], inner, rows[-1:] + 1]).astype(np.int32)


def list_run_rows(bounds: RunBounds) -> NDArray[np.int64]:
    lengths = bounds[1::2] - bounds[::2]
    rows: NDArray[np.int64] = np.repeat(bounds[1::2] - lengths.cumsum(), lengths)
    return rows + np.arange(len(rows))


def encode_runs(bounds: RunBounds) -> bytes:
    """Group the bytes of the gaps and of the lengths by significance, which compresses best."""
    return np.diff(bounds, prepend=0).astype("<i4").view(np.uint8).reshape(-1, 8).T.tobytes()


def decode_runs(data: bytes) -> RunBounds:
    differences = np.frombuffer(data, np.uint8).reshape(8, -1).T.ravel().view("<i4")
    return differences.cumsum(dtype=np.int32)


def compute_run_key(origin: str, start: int) -> int:
    """The keys of one origin ascend with `start`. Other origins can have the same keys."""
    return (zlib.crc32(origin.encode()) << 32) + start & (1 << 64) - 1


def encode_history(edits: Sequence[Edit]) -> bytes:
    """Keep as many of the last edits as fit in MAX_HISTORY_BYTES."""
    while edits:
        keys = [compute_run_key(origin, start) for e in edits for origin, start, _ in e.parent]
        header = len(keys).to_bytes(_COUNT_BYTES, "little") + np.array(keys, "<u8").tobytes()
        history = header + zlib.compress(msgspec.msgpack.encode(edits), 3)
        if len(history) <= MAX_HISTORY_BYTES:
            return history
        edits = edits[max(1, len(edits) - 2 * len(edits) * MAX_HISTORY_BYTES // len(history)) :]
    return b""


def get_run_keys(history: bytes | memoryview) -> NDArray[np.uint64]:
    count = int.from_bytes(history[:_COUNT_BYTES], "little")
    return np.frombuffer(history[_COUNT_BYTES : _COUNT_BYTES + 8 * count], "<u8")


def list_edits(history: bytes | memoryview) -> list[Edit]:
    offset = _COUNT_BYTES + get_run_keys(history).nbytes
    return _decode_edits(zlib.decompress(history[offset:])) if history else []
