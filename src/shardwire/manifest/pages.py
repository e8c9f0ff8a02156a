"""A page is a run of a manifest's extents, stored by column. Manifests share unchanged pages."""

import hashlib
import struct
from collections.abc import Iterator, Sequence
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardwire.manifest.bounds import BOUND_DTYPE, BoundRecords, select_column, summarize_bounds
from shardwire.model.metadata import Bounds, Extent, Lineage

MAX_PAGE_EXTENT_COUNT = 256
NO_HOLDER = -1
# The columns of Page.sizes.
ROW_COUNT, LOGICAL_BYTES, STORED_BYTES, DELETED_COUNT, FLAGS = range(5)
_IS_MISPLACED, _HAS_GAPS = 1, 2


class _PageRecord(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Each buffer is a matrix with one row for each extent."""

    ids: list[str]
    sizes: memoryview
    holders: memoryview
    bounds: memoryview
    lineages: msgspec.Raw
    provenances: msgspec.Raw
    # Empty if no extent has one.
    histories: tuple[memoryview, ...] = ()


_record_decoder = msgspec.msgpack.Decoder(_PageRecord)
_lineage_decoder = msgspec.msgpack.Decoder(list[Lineage])
_raw_decoder = msgspec.msgpack.Decoder(list[msgspec.Raw])
_provenance_decoder = msgspec.msgpack.Decoder(list[bytes])


class Page:
    """Immutable. The arrays are views of `data`.

    They are made on demand: a node that starts reads all its pages, and many are small.
    """

    def __init__(self, data: bytes) -> None:
        self._record = _record_decoder.decode(data)
        self.id = hashlib.sha256(data).digest()[:16]
        self.data = data
        self.histories = self._record.histories
        self._column_bounds: dict[int, BoundRecords] = {}
        self.holder_sets = frozenset(self._list_holders())
        self.row_count = sum(self.list_sizes(ROW_COUNT))

    def __len__(self) -> int:
        return len(self._record.ids)

    @cached_property
    def ids(self) -> NDArray[np.object_]:
        return np.array(self._record.ids, object)

    @cached_property
    def sizes(self) -> NDArray[np.int64]:
        return np.frombuffer(self._record.sizes, "<i8").reshape(len(self), -1)

    @cached_property
    def holders(self) -> NDArray[np.int32]:
        return np.frombuffer(self._record.holders, "<i4").reshape(len(self), -1)

    @cached_property
    def bounds(self) -> BoundRecords:
        return np.frombuffer(self._record.bounds, BOUND_DTYPE).reshape(len(self), -1)

    @cached_property
    def is_clean(self) -> NDArray[np.bool_]:
        needs_rewrite = self.sizes[:, [DELETED_COUNT, FLAGS]].any(axis=1)
        return np.asarray(self.bounds["flags"].any(axis=1) & ~needs_rewrite)

    def list_sizes(self, column: int) -> list[int]:
        values = self._record.sizes.cast("q")
        return values[column :: len(values) // len(self)].tolist()

    def list_copies(self) -> Iterator[tuple[str, int, tuple[int, ...]]]:
        """Return each extent's ID, stored bytes and holders."""
        columns = self._record.ids, self.list_sizes(STORED_BYTES), self._list_holders()
        return zip(*columns, strict=True)

    def _list_holders(self) -> list[tuple[int, ...]]:
        holders = self._record.holders
        rows = list(struct.iter_unpack(f"<{len(holders) // 4 // len(self)}i", holders))
        stripped = {row: _strip_padding(row) for row in set(rows)}
        return list(map(stripped.__getitem__, rows))

    @cached_property
    def shard_bounds(self) -> Bounds:
        return summarize_bounds(self.bounds)

    @cached_property
    def nodes(self) -> frozenset[int]:
        return frozenset[int]().union(*self.holder_sets)

    @cached_property
    def lineages(self) -> list[Lineage]:
        return _lineage_decoder.decode(self._record.lineages)

    def get_bounds(self, column: int) -> BoundRecords:
        bounds = self._column_bounds.get(column)
        if bounds is None:
            bounds = select_column(self.bounds, column)
            if bounds["flags"].any():
                self._column_bounds[column] = bounds
        return bounds

    def encode_extents(self, indices: NDArray[np.intp]) -> bytes:
        """Return the data of a page that has only the extents with the sorted `indices`."""
        if len(indices) == len(self):
            return self.data
        lineages, provenances = (
            msgspec.Raw(msgspec.msgpack.encode([items[index] for index in indices.tolist()]))
            for items in map(_raw_decoder.decode, (self._record.lineages, self._record.provenances))
        )
        sizes, holders, bounds = (
            memoryview(matrix[indices].tobytes())
            for matrix in (self.sizes, self.holders, self.bounds)
        )
        ids = self.ids[indices].tolist()
        histories = self.histories and tuple(self.histories[index] for index in indices.tolist())
        return msgspec.msgpack.encode(
            _PageRecord(ids, sizes, holders, bounds, lineages, provenances, histories)
        )

    def list_extents(self, indices: slice = slice(None)) -> list[Extent]:
        bounds = self.bounds[indices]
        data, size = bounds.tobytes(), bounds.shape[1] * BOUND_DTYPE.itemsize
        columns = zip(
            self.ids[indices].tolist(),
            self.sizes[indices].tolist(),
            map(_strip_padding, self.holders[indices].tolist()),
            [data[i * size : (i + 1) * size] for i in range(len(bounds))],
            self.lineages[indices],
            _provenance_decoder.decode(self._record.provenances)[indices],
            map(bytes, self.histories[indices] or [b""] * len(bounds)),
            strict=True,
        )
        return [
            Extent(
                key,
                rows,
                logical,
                stored,
                nodes,
                known if any(known) else b"",
                runs,
                deleted,
                spans,
                bool(flags & _IS_MISPLACED),
                bool(flags & _HAS_GAPS),
                history,
            )
            for key, sizes, nodes, known, runs, spans, history in columns
            for rows, logical, stored, deleted, flags in [sizes]
        ]


def build_pages(extents: Sequence[Extent]) -> list[Page]:
    """Divide `extents` evenly among the fewest pages."""
    count = -(-len(extents) // MAX_PAGE_EXTENT_COUNT)
    return [
        _build_page(extents[index * len(extents) // count : (index + 1) * len(extents) // count])
        for index in range(count)
    ]


def _build_page(extents: Sequence[Extent]) -> Page:
    holder_count = max([len(extent.holders) for extent in extents])
    bounds_size = max([len(extent.bounds) for extent in extents])
    sizes = [
        (e.row_count, e.logical_bytes, e.stored_bytes, e.deleted_count, flags)
        for e in extents
        for flags in [_IS_MISPLACED * e.is_misplaced | _HAS_GAPS * e.has_gaps]
    ]
    holders = [e.holders + (NO_HOLDER,) * (holder_count - len(e.holders)) for e in extents]
    histories = tuple([memoryview(extent.history) for extent in extents])
    record = _PageRecord(
        [extent.id for extent in extents],
        memoryview(np.array(sizes, "<i8").tobytes()),
        memoryview(np.array(holders, "<i4").tobytes()),
        memoryview(b"".join([extent.bounds.ljust(bounds_size, b"\0") for extent in extents])),
        msgspec.Raw(msgspec.msgpack.encode([extent.lineage for extent in extents])),
        msgspec.Raw(msgspec.msgpack.encode([extent.provenance for extent in extents])),
        histories if any(histories) else (),
    )
    return Page(msgspec.msgpack.encode(record))


def _strip_padding(holders: Sequence[int]) -> tuple[int, ...]:
    return tuple(holders[: len(holders) - holders.count(NO_HOLDER)])
