"""Merges small chunks into full extents. The caller serializes its calls.

A sender merges the pieces of one chunk. A chunk stays small if its filter is very sparse, or if
consecutive pieces have different holders, as in an array that was built by appends.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import chain

import numpy as np

from shardwire.bulk.channel import Callback
from shardwire.bulk.pool import BulkPool
from shardwire.encoding import validate_chunk
from shardwire.encoding.jit import Words, Words2D
from shardwire.encoding.measure import MAX_MERGED_ROWS
from shardwire.encoding.tables import CHECKSUM, SIZE, BlockTable
from shardwire.errors import CorruptDataError
from shardwire.manifest.bounds import measure_bounds
from shardwire.manifest.provenance import Span
from shardwire.scan.chunk_reader import Chunk, ChunkSample
from shardwire.scan.chunks import (
    COALESCED_BYTES,
    MAX_CHUNK_LOGICAL_BYTES,
    ChunkContent,
    ChunkHeader,
)
from shardwire.scan.groups import Extents, merge_group
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import count_rows
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.segment import PAGE_BYTES

# A chunk below this share of a full one costs more as an extent of its own than its merge does.
_SMALL_SHARE = 1 / 6
# The private memory of one part, in full chunks. A restart loses it.
_BUFFERED_CHUNK_COUNT = 8


def merge_chunks(
    chunks: Sequence[Chunk], target: LazyAllocation, bulk: BulkPool, max_bytes: Words | None = None
) -> Chunk:
    """Write the rows of consecutive chunks to `target`, and describe them as one chunk."""
    extents = [(chunk.table, chunk.header.content.row_counts) for chunk in chunks]
    run = bulk.select_runner(sum(len(chunk.table.memory) for chunk in chunks))
    merged: Chunk = run(_write_extents, extents, Callback(target.allocate_table), max_bytes)
    # Another process has set the checksums in its own copy of the entries.
    target.allocation.table.entries[:] = merged.table.entries
    merged.sample.wire_bytes = sum(chunk.sample.wire_bytes for chunk in chunks)
    return merged


def _write_extents(
    extents: Sequence[Extents], allocate: Callable[[Words2D], BlockTable], max_bytes: Words | None
) -> Chunk:
    merged, row_counts = merge_group(extents, max_bytes)
    table = allocate(merged.entries[..., SIZE])
    table.memory[:] = merged.memory
    logical_bytes, headers = validate_chunk(table, row_counts)
    if (table.entries[..., CHECKSUM] != merged.entries[..., CHECKSUM]).any():
        raise CorruptDataError("a merged block failed its checksum")
    header = ChunkHeader(content=ChunkContent(tuple(row_counts.tolist())))
    return Chunk(table, header, ChunkSample(), logical_bytes.tolist(), measure_bounds(headers))


def compute_min_stored_bytes(pieces: Sequence[Piece], chunk_bytes: int) -> float:
    """Return the size below which a chunk should wait in private memory, to be merged."""
    row_count = count_rows([piece.rows for piece in pieces])
    logical_bytes = sum([piece.logical_bytes for piece in pieces])
    is_small = _measure_share(row_count, 0, logical_bytes, chunk_bytes) < _SMALL_SHARE
    return is_small * _SMALL_SHARE * min(chunk_bytes, COALESCED_BYTES)


def _measure_share(
    row_count: int, stored_bytes: int, logical_bytes: int, chunk_bytes: int
) -> float:
    """Return the fraction of a full extent, which is smaller on a slow link."""
    return max(
        row_count / MAX_MERGED_ROWS,
        stored_bytes / min(chunk_bytes, COALESCED_BYTES),
        logical_bytes / (MAX_CHUNK_LOGICAL_BYTES // 4),
    )


@dataclass(eq=False)
class ChunkRun:
    """Verified chunks with slice rows [start, stop)."""

    start: int
    stop: int
    stored_bytes: int = 0
    logical_bytes: int = 0
    # Each with its spans and the reserved bytes of its pieces.
    chunks: list[tuple[Chunk, list[Span], int]] = field(default_factory=list)

    def merge_chunks(self, target: LazyAllocation, bulk: BulkPool) -> tuple[Chunk, list[Span]]:
        """Write extents to `target` that need no more than the pieces' reservation."""
        chunks, spans, reserved_sizes = zip(*self.chunks, strict=True)
        max_sizes = []
        for chunk, reserved_bytes in zip(chunks, reserved_sizes, strict=True):
            sizes = chunk.table.entries[..., SIZE].sum(axis=1)
            # A merged extent has at least two of these, and needs one page.
            spare_bytes = reserved_bytes - sizes.sum() - len(sizes) * PAGE_BYTES // 2
            if chunk.header.content.is_computed:
                spare_bytes = min(spare_bytes, len(sizes) * PAGE_BYTES // 2)
            max_sizes.append(sizes + max(spare_bytes, 0) // len(sizes))
        merged = merge_chunks(chunks, target, bulk, np.concatenate(max_sizes))
        return merged, list(chain.from_iterable(spans))

    def append_run(self, other: "ChunkRun") -> None:
        self.stop = other.stop
        self.stored_bytes += other.stored_bytes
        self.logical_bytes += other.logical_bytes
        self.chunks += other.chunks


class ChunkMerger:
    """Holds one part's small chunks. The caller seals each run that a method returns."""

    def __init__(self) -> None:
        self._by_start: dict[int, ChunkRun] = {}
        self._by_stop: dict[int, ChunkRun] = {}
        self._stored_bytes = 0

    def add_chunk(
        self, start: int, pieces: Sequence[Piece], chunk: Chunk, spans: list[Span], chunk_bytes: int
    ) -> list[ChunkRun]:
        """Return the runs that are full, or for which there is no more memory."""
        stop = start + sum(chunk.header.content.row_counts)
        entry = chunk, spans, sum(piece.stored_bytes for piece in pieces)
        run = ChunkRun(start, stop, len(chunk.table.memory), sum(chunk.logical_bytes), [entry])
        if following := self._by_start.get(stop):
            run.append_run(self._remove_run(following))
        if preceding := self._by_stop.get(start):
            self._remove_run(preceding).append_run(run)
            run = preceding
        sizes = run.stop - run.start, run.stored_bytes, run.logical_bytes
        if _measure_share(*sizes, chunk_bytes) > 1 - _SMALL_SHARE:
            return [run]
        self._by_start[run.start] = self._by_stop[run.stop] = run
        self._stored_bytes += run.stored_bytes
        runs = []
        while self._stored_bytes > _BUFFERED_CHUNK_COUNT * min(chunk_bytes, COALESCED_BYTES):
            largest = max(self._by_start.values(), key=lambda each: each.stored_bytes)
            runs.append(self._remove_run(largest))
        return runs

    def pop_runs(self) -> list[ChunkRun]:
        """Return all runs. Call this when no further chunk can extend them."""
        return list(map(self._remove_run, list(self._by_start.values())))

    def _remove_run(self, run: ChunkRun) -> ChunkRun:
        del self._by_start[run.start], self._by_stop[run.stop]
        self._stored_bytes -= run.stored_bytes
        return run
