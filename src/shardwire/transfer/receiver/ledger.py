"""The resume ledger: each sealed extent records which slice rows it holds."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from operator import itemgetter

import msgspec

from shardwire.encoding.tables import SIZE
from shardwire.errors import CorruptDataError
from shardwire.manifest.bounds import measure_bounds
from shardwire.manifest.provenance import Span, encode_provenance, slice_spans
from shardwire.model import Extent, generate_id
from shardwire.scan.receiving import Chunk
from shardwire.store import BlockStore
from shardwire.transfer.receiver.messages import Part


class LedgerEntry(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Stored as the metadata of a received extent."""

    part_id: str
    start: int
    stop: int
    extent_id: str
    logical_bytes: int
    stored_bytes: int
    wire_bytes: int
    bounds: bytes = b""
    provenance: bytes = b""

    def build_extent(self, node: int) -> Extent:
        sizes = (self.stop - self.start, self.logical_bytes, self.stored_bytes)
        return Extent(self.extent_id, *sizes, (node,), self.bounds, provenance=self.provenance)


def build_entries(
    part_id: str, start: int, chunk: Chunk, spans: Sequence[Span]
) -> list[LedgerEntry]:
    """Name the extents of a chunk whose first row is slice row `start`."""
    entries, wire_bytes, first_row = [], chunk.sample.wire_bytes, start
    for row_count, logical_bytes, stored_bytes, bounds in zip(
        chunk.header.content.row_counts,
        chunk.logical_bytes,
        chunk.table.entries[..., SIZE].sum(axis=1).tolist(),
        measure_bounds(chunk.table),
        strict=True,
    ):
        stop, sizes = start + row_count, (logical_bytes, stored_bytes, wire_bytes)
        extent_id = generate_id()
        extent_spans = slice_spans(spans, start - first_row, stop - first_row)
        provenance = encode_provenance(extent_id, extent_spans)
        entries.append(LedgerEntry(part_id, start, stop, extent_id, *sizes, bounds, provenance))
        start, wire_bytes = stop, 0
    return entries


def encode_entry(entry: LedgerEntry) -> bytes:
    return msgspec.msgpack.encode(entry)


def load_ledger(store: BlockStore, intent_id: str, part: Part) -> list[LedgerEntry]:
    """Return the part's sealed extents in row order. Manifests and replicas have no metadata."""
    entries = (
        msgspec.msgpack.decode(stored.metadata, type=LedgerEntry)
        for stored in store.list_objects(intent_id)
        if stored.metadata
    )
    return sorted(entry for entry in entries if entry.part_id == part.id)


def list_part_extents(
    entries: list[LedgerEntry], reused: Mapping[int, Extent], part: Part
) -> list[Extent]:
    """Return the part's manifest, after checking that the extents tile its rows exactly."""
    extents = [(entry.start, entry.build_extent(part.node)) for entry in entries]
    extents = sorted([*extents, *reused.items()], key=itemgetter(0))
    bounds = [(start, start + extent.row_count) for start, extent in extents]
    bounds = [(part.start, part.start), *bounds, (part.stop, 0)]
    for (_, stop), (start, _) in pairwise(bounds):
        if stop != start:
            raise CorruptDataError(
                f"a sealed extent ends at row {stop}; the next starts at {start}"
            )
    return [extent for _, extent in extents]
