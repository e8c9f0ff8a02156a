"""Applies one ticket's filter and projection to the extents in the local store."""

import math
import threading
from collections.abc import Sequence
from contextlib import ExitStack
from functools import lru_cache

import numpy as np
from cachetools import LRUCache, cached
from numpy.typing import NDArray

from shardwire.checksum import compute_checksum
from shardwire.encoding import Block, gather_blocks, get_row_count, measure_selection
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.expressions import Filter, compile_filter
from shardwire.scan.messages import MAX_CHUNK_LOGICAL_BYTES, RowRange, ScanTicket, Size
from shardwire.schema import deserialize_schema
from shardwire.store import BlockStore, StoredObject

Indices = NDArray[np.int32] | None

_INDEX_CACHE_BYTES = 16 << 20
_MAX_SPLIT_DEPTH = 7
_SKEW_TOLERANCE = 0.1


@lru_cache(maxsize=128)
def _compile_filter(where: str, schema: bytes) -> Filter:
    return compile_filter(where, deserialize_schema(schema))


@cached(
    LRUCache(_INDEX_CACHE_BYTES, lambda indices: 512 + (0 if indices is None else indices.nbytes)),
    key=lambda row_filter, extent_id, *_: (row_filter, extent_id),
    lock=threading.Lock(),
)
def _apply_filter(
    row_filter: Filter, extent_id: str, stored: StoredObject, row_count: int
) -> Indices:
    """Cached, because the count and several chunks select from the same extent."""
    indices = row_filter.select_rows(stored.get_block, row_count)
    # A view would keep a buffer for all rows alive.
    return None if indices is None else np.require(indices, requirements="O")


class Selection:
    def __init__(self, store: BlockStore, ticket: ScanTicket) -> None:
        self.ticket = ticket
        self._store = store
        self._filter = (
            None if ticket.where is None else _compile_filter(ticket.where, ticket.schema)
        )

    def count_extent(self, extent_id: str) -> Size | None:
        """Return the size of the extent's selection, or None if there is no intact local copy."""
        try:
            with self._store.open(extent_id) as stored:
                if self.ticket.where is not None and stored.is_excluded_by(self.ticket.where):
                    # Collection has freed the blocks, because the pin does not need them.
                    return Size(0, 0, 0)
                indices, selected_count = self._select_rows(extent_id, stored)
                if not selected_count:
                    return Size(0, 0, 0)
                return Size(selected_count, *measure_selection(self._get_blocks(stored), indices))
        except DataUnavailableError:
            return None

    def split_run(self, extent_id: str, size: Size) -> list[Size]:
        """Bisect an extent's selection until the rows within each run have similar sizes."""

        def bisect_run(indices: NDArray[np.int32], run: Size, depth: int) -> list[Size]:
            if depth == _MAX_SPLIT_DEPTH or len(indices) < 2:
                return [run]
            halves = indices[: len(indices) // 2], indices[len(indices) // 2 :]
            left, right = (Size(len(half), *measure_selection(blocks, half)) for half in halves)
            if math.isclose(left.logical_bytes, right.logical_bytes, rel_tol=_SKEW_TOLERANCE):
                return [run]
            return bisect_run(halves[0], left, depth + 1) + bisect_run(halves[1], right, depth + 1)

        try:
            with self._store.open(extent_id) as stored:
                blocks = self._get_blocks(stored)
                indices, row_count = self._select_rows(extent_id, stored)
                rows = np.arange(row_count, dtype=np.int32) if indices is None else indices
                return bisect_run(rows, size, 0)
        except DataUnavailableError:
            return [size]

    def gather_ranges(
        self, ranges: Sequence[RowRange], resources: ExitStack
    ) -> tuple[Sequence[Block], list[int]]:
        """Return blocks and checksums for the ranges. They are valid until `resources` closes."""
        pieces = []
        for rows in ranges:
            stored = resources.enter_context(self._store.open(rows.extent_id))
            pieces.append((self._get_blocks(stored), self._select_range(stored, rows)))
        if len(pieces) == 1 and pieces[0][1] is None:
            # Reusing the stored checksums also detects corruption of the sender's memory.
            checksums = stored.checksums
            return pieces[0][0], [int(checksums[i]) for i in self.ticket.column_indices]
        extent_bytes = sum(measure_selection(blocks, None)[0] for blocks, _ in pieces)
        if len(pieces) > 1 and extent_bytes > MAX_CHUNK_LOGICAL_BYTES:
            logical_bytes = sum(measure_selection(*piece)[0] for piece in pieces)
            if logical_bytes > MAX_CHUNK_LOGICAL_BYTES:
                raise InvalidRequestError(
                    f"the chunk has {logical_bytes=}; the limit is {MAX_CHUNK_LOGICAL_BYTES}"
                )
        blocks = gather_blocks(pieces)
        return blocks, [compute_checksum(block) for block in blocks]

    def _get_blocks(self, stored: StoredObject) -> list[Block]:
        return [stored.get_block(index) for index in self.ticket.column_indices]

    def _select_rows(self, extent_id: str, stored: StoredObject) -> tuple[Indices, int]:
        # A pin keeps only the blocks of the filter's and the ticket's columns.
        filter_columns = self._filter.column_indices if self._filter else ()
        any_column = next(iter(filter_columns or self.ticket.column_indices), 0)
        row_count = get_row_count(stored.get_block(any_column))
        if self._filter is None:
            return None, row_count
        indices = _apply_filter(self._filter, extent_id, stored, row_count)
        return indices, row_count if indices is None else len(indices)

    def _select_range(self, stored: StoredObject, rows: RowRange) -> Indices:
        indices, selected_count = self._select_rows(rows.extent_id, stored)
        if not 0 <= rows.start < rows.stop <= selected_count:
            raise InvalidRequestError(
                f"range [{rows.start}, {rows.stop}) is outside the {selected_count} selected rows"
            )
        if indices is not None:
            return indices[rows.start : rows.stop]
        if rows.stop - rows.start == selected_count:
            return None
        return np.arange(rows.start, rows.stop, dtype=np.int32)
