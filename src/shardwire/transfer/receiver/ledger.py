"""The resume ledger: each sealed extent records which slice rows it holds."""

from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain

import msgspec
from msgspec.structs import replace

from shardwire.concurrency.locks import create_short_lock
from shardwire.encoding.tables import SIZE
from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.manifest.provenance import Span, encode_provenance, slice_spans
from shardwire.model.metadata import Extent, generate_id
from shardwire.scan.chunk_reader import Chunk
from shardwire.store import BlockStore
from shardwire.store.objects import Allocation
from shardwire.store.ranges import Range, RangeSet
from shardwire.system.checksum import compute_checksum
from shardwire.transfer.receiver.messages import Stripe, StripeStatus
from shardwire.transfer.reuse.messages import AdoptedExtent

_TAG_LENGTH = 16


class LedgerEntry(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Stored as the metadata of a received or copied extent."""

    # The start of the intent's ID, under an early plan. Release 0.3.0 stored a part's ID here.
    early_tag: str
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


def build_entries(start: int, chunk: Chunk, spans: Sequence[Span]) -> list[LedgerEntry]:
    """Name the extents of a chunk whose first row is slice row `start`."""
    entries, wire_bytes, first_row = [], chunk.sample.wire_bytes, start
    for row_count, logical_bytes, stored_bytes, bounds in zip(
        chunk.header.content.row_counts,
        chunk.logical_bytes,
        chunk.table.entries[..., SIZE].sum(axis=1).tolist(),
        chunk.bounds,
        strict=True,
    ):
        stop, sizes = start + row_count, (logical_bytes, stored_bytes, wire_bytes)
        extent_id = generate_id()
        extent_spans = slice_spans(spans, start - first_row, stop - first_row)
        provenance = encode_provenance(extent_id, extent_spans)
        entries.append(LedgerEntry("", start, stop, extent_id, *sizes, bounds, provenance))
        start, wire_bytes = stop, 0
    return entries


def build_copy_entry(start: int, extent: Extent) -> LedgerEntry:
    rows, sizes = (start, start + extent.row_count), (extent.logical_bytes, extent.stored_bytes, 0)
    return LedgerEntry("", *rows, extent.id, *sizes, extent.bounds, extent.provenance)


def build_gap(row_count: int, holders: tuple[int, ...] = ()) -> Extent:
    """Return an extent that no node stores, so that its rows count as lost. Its size is unknown."""
    return Extent(generate_id(), row_count, row_count, row_count, holders)


@dataclass(frozen=True, slots=True)
class _Item:
    start: int
    extent: Extent
    wire_bytes: int = 0
    is_link: bool = False
    reused_row_count: int = 0


@dataclass
class _StripeRows:
    """Extents that lie within the stripe and do not overlap."""

    missing: RangeSet
    items: dict[str, _Item] = field(default_factory=dict)
    # The fields of StripeStatus. The digest is a sum, so that it does not depend on the order.
    totals: tuple[int, ...] = (0,) * 5

    def add_item(self, item: _Item) -> bool:
        rows = item.start, item.start + item.extent.row_count
        if is_missing := self.missing.intersect(*rows) == [rows]:
            self.missing.remove(*rows)
            self.items[item.extent.id] = item
            self._add_totals(item, 1)
        return is_missing

    def remove_item(self, item: _Item) -> None:
        del self.items[item.extent.id]
        self.missing.add(item.start, item.start + item.extent.row_count)
        self._add_totals(item, -1)

    def get_status(self) -> StripeStatus:
        row_count, digest, *others = self.totals
        return StripeStatus(row_count, 0 if self.missing else digest % (1 << 62) + 1, *others)

    def _add_totals(self, item: _Item, sign: int) -> None:
        # A manifest lists a link with the holders that the ledger names, so they count too.
        extent, holders = item.extent, sorted(item.extent.holders) if item.is_link else ""
        digest = compute_checksum(f"{extent.id}{holders}".encode())
        stored_bytes = 0 if item.is_link else extent.stored_bytes
        values = (extent.row_count, digest, stored_bytes, item.wire_bytes, item.reused_row_count)
        self.totals = tuple(a + sign * b for a, b in zip(self.totals, values, strict=True))


class Ledger:
    """An attempt's extents on this node, by stripe.

    The extents of an early plan never mix with those of its replacement. Only the replacement frees
    the other's, because only it is certain to be the recorded plan.
    """

    def __init__(
        self, store: BlockStore, intent_id: str, node: int, is_plan_early: bool = False
    ) -> None:
        # Taken before the stream scheduler's lock, because a seal makes system calls.
        self.lock = create_short_lock(is_reentrant=True)
        # These are replaced, not changed, so a reader needs no lock.
        self.statuses: dict[int, StripeStatus] = {}
        self.link_incarnations: dict[int, str] = {}
        self.discarded_wire_bytes = 0
        # Gets the start of each stripe that gains an extent, under `lock`.
        self.report_seal: Callable[[int], object] = lambda start: None
        self._store = store
        self._intent_id = intent_id
        self._node = node
        self._is_plan_early = is_plan_early
        self._early_tag = intent_id[:_TAG_LENGTH]
        self._stripes: dict[int, _StripeRows] = {}
        self._starts: list[int] = []

    def load_stripes(self, stripes: Iterable[Stripe]) -> None:
        """Find the stored extents of the stripes that are new to this process."""
        with self.lock:
            added = {s.start: s for s in stripes if s.start not in self._stripes}
            if not added:
                return
            for start, stripe in added.items():
                self._stripes[start] = _StripeRows(RangeSet([(start, stripe.stop)]))
            self._starts = sorted(self._stripes)
            entries = sorted(self.load_entries())
            self._add_items(
                self._build_item(e) for e in entries if self.find_stripe(e.start) in added
            )

    def load_entries(self) -> list[LedgerEntry]:
        """Return those of this ledger's plan, and free those of an early one that it replaces."""
        entries = []
        for stored in self._store.list_objects(self._intent_id):
            # Manifests have no metadata, and reused extents have none or that of their link.
            with suppress(msgspec.DecodeError):
                entries.append(msgspec.msgpack.decode(stored.metadata, type=LedgerEntry))
        early_ids = {e.extent_id for e in entries if e.early_tag == self._early_tag}
        if early_ids and not self._is_plan_early:
            self._store.free(early_ids, self._intent_id)
        return [e for e in entries if (e.extent_id in early_ids) == self._is_plan_early]

    def find_stripe(self, row: int) -> int:
        """Return the start of the stripe that has `row`, if this node has one."""
        return self._starts[max(0, bisect_right(self._starts, row) - 1)]

    def get_digest(self, start: int) -> int:
        return self.statuses.get(start, StripeStatus()).digest

    def list_missing_rows(self, starts: Iterable[int]) -> list[Range]:
        """Return sorted ranges, of which none crosses the end of a stripe."""
        with self.lock:
            return [rows for start in sorted(starts) for rows in self._stripes[start].missing]

    def list_extents(self, start: int, digest: int) -> list[Extent]:
        """Digest 0 asks for an incomplete stripe, with an extent without holders for each gap."""
        with self.lock:
            self.discard_corrupt_extents()
            if self.get_digest(start) != digest:
                raise DataUnavailableError(
                    f"node {self._node} lacks the extents of the stripe at slice row {start}"
                )
            rows = self._stripes[start]
            items = [_Item(a, build_gap(b - a)) for a, b in rows.missing]
            items += rows.items.values()
        return [item.extent for item in sorted(items, key=lambda item: item.start)]

    def seal_chunks(
        self, allocations: Sequence[Allocation], entry_lists: Sequence[Sequence[LedgerEntry]]
    ) -> None:
        """Seal all of these chunks or none. Each has consecutive missing rows of one stripe."""
        if self._is_plan_early:
            entry_lists = [
                [replace(e, early_tag=self._early_tag) for e in es] for es in entry_lists
            ]
        items = [
            (allocation, {entry.extent_id: msgspec.msgpack.encode(entry) for entry in entries})
            for allocation, entries in zip(allocations, entry_lists, strict=True)
        ]
        with self.lock:
            for rows in ((entries[0].start, entries[-1].stop) for entries in entry_lists):
                if self._stripes[self.find_stripe(rows[0])].missing.intersect(*rows) != [rows]:
                    raise CorruptDataError(
                        f"slice rows {rows} overlap a sealed extent or two stripes"
                    )
            self._store.seal_allocations(items)
            self._add_items(map(self._build_item, chain.from_iterable(entry_lists)))

    def add_links(self, links: Iterable[AdoptedExtent], incarnations: dict[int, str]) -> None:
        """Take the linked extents whose rows are all missing."""
        with self.lock:
            self.link_incarnations = incarnations | self.link_incarnations
            self._add_items(
                _Item(
                    e.start, e.extent, e.wire_bytes, True, e.extent.row_count - e.inserted_row_count
                )
                for e in links
            )

    def remove_links(self) -> None:
        with self.lock:
            for start, rows in self._stripes.items():
                self._remove_items(start, [item for item in rows.items.values() if item.is_link])
            self.link_incarnations = {}

    def discard_links(self, extent_ids: Collection[str]) -> None:
        with self.lock:
            for start, rows in self._stripes.items():
                items = [rows.items[key] for key in rows.items.keys() & extent_ids]
                self._remove_items(start, [item for item in items if item.is_link])

    def retain_extents(self, start: int, extent_ids: Collection[str]) -> set[str]:
        """Free the stripe's other extents, and return the IDs of those that remain."""
        with self.lock:
            items = self._stripes[start].items
            self._remove_items(
                start, [item for key, item in items.items() if key not in extent_ids]
            )
            return set(items)

    def replace_extents(self, ids: list[str], allocation: Allocation, entry: LedgerEntry) -> None:
        """Seal one object with the rows of the extents `ids`, unless one has been discarded."""
        with self.lock:
            rows = self._stripes[start := self.find_stripe(entry.start)]
            if not all(key in rows.items for key in ids):
                return
            wire_bytes = sum(rows.items[key].wire_bytes for key in ids)
            # A crash in between costs these rows, whereas an overlap would leak memory.
            self._store.free(ids, self._intent_id)
            for key in ids:
                rows.remove_item(rows.items[key])
            try:
                entry = msgspec.structs.replace(entry, wire_bytes=wire_bytes)
                self.seal_chunks([allocation], [[entry]])
            finally:
                self.statuses = self.statuses | {start: rows.get_status()}

    def discard_corrupt_extents(self) -> None:
        if corrupt_ids := self._store.list_corrupt_ids():
            with self.lock:
                for start, rows in self._stripes.items():
                    self._remove_items(
                        start, [rows.items[k] for k in corrupt_ids & rows.items.keys()]
                    )

    def _build_item(self, entry: LedgerEntry) -> _Item:
        return _Item(entry.start, entry.build_extent(self._node), entry.wire_bytes)

    def _add_items(self, items: Iterable[_Item]) -> None:
        starts = set()
        for item in items:
            if self._stripes[start := self.find_stripe(item.start)].add_item(item):
                starts.add(start)
        self.statuses = self.statuses | {s: self._stripes[s].get_status() for s in starts}
        for start in starts:
            self.report_seal(start)

    def _remove_items(self, start: int, items: Sequence[_Item]) -> None:
        if not items:
            return
        for item in items:
            self._stripes[start].remove_item(item)
            self.discarded_wire_bytes += item.wire_bytes
        self.statuses = self.statuses | {start: self._stripes[start].get_status()}
        self._store.free([item.extent.id for item in items if not item.is_link], self._intent_id)
