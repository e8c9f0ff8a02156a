"""The resume ledger: each sealed extent records which slice rows it holds."""

from itertools import pairwise

import msgspec

from shardwire.errors import CorruptDataError
from shardwire.model import Extent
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


def list_part_extents(entries: list[LedgerEntry], part: Part) -> list[Extent]:
    """Return the part's manifest, after checking that the entries tile its rows exactly."""
    entries = sorted(entries)
    bounds = [(part.start, part.start), *((e.start, e.stop) for e in entries), (part.stop, 0)]
    for (_, stop), (start, _) in pairwise(bounds):
        if stop != start:
            raise CorruptDataError(
                f"a sealed extent ends at row {stop}; the next starts at {start}"
            )
    return [
        Extent(e.extent_id, e.stop - e.start, e.logical_bytes, e.stored_bytes, (part.node,))
        for e in entries
    ]
