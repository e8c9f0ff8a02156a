"""Snapshots of the catalog's versions, pins and intents that read only what has changed."""

import asyncio
from dataclasses import dataclass, field
from functools import cache, cached_property

from shardwire.arrays.pins import (
    KEY_SET_PREFIX,
    KEY_UPLOAD_PREFIX,
    PIN_PREFIX,
    PIN_SLICE_PREFIX,
    Pin,
    PinSlice,
)
from shardwire.arrays.records import INTENT_PREFIX, RETIRED_PREFIX, VERSION_PREFIX, get_version_key
from shardwire.arrays.version_records import decode_version
from shardwire.catalog import Catalog, Entry, decode_record
from shardwire.catalog.backend import KeyRange, get_prefix_stop
from shardwire.cluster.domains import Domains, compute_domain_digest, may_lack_domains
from shardwire.maintenance.health import get_holders, needs_manifest_copy, needs_repair
from shardwire.model import Version

# Bounds how long decoding occupies the event loop.
_READ_BATCH_SIZE = 16


@dataclass(frozen=True, eq=False)
class VersionRecord:
    """The same instance represents a record for as long as it is unchanged."""

    version: Version
    revision: int
    # The results of `_may_lack_domains`, by the domain digest of all holders.
    _domain_results: dict[int, bool] = field(default_factory=lambda: {0: False})

    def needs_repair(self, usable_nodes: frozenset[int], domains: Domains) -> bool:
        return (
            self._lacks_holders
            or not self._holders <= usable_nodes
            or self._may_lack_domains(domains)
        )

    def _may_lack_domains(self, domains: Domains) -> bool:
        digest, version = compute_domain_digest(self._holders, domains), self.version
        if digest not in self._domain_results:
            self._domain_results[digest] = any(
                may_lack_domains(shard, version.replicas, domains) for shard in version.shards
            )
        return self._domain_results[digest]

    @cached_property
    def _holders(self) -> frozenset[int]:
        return frozenset[int]().union(*map(get_holders, self.version.shards))

    @cached_property
    def _lacks_holders(self) -> bool:
        replicas = self.version.replicas
        return any(
            needs_repair(shard, replicas, self._holders) or needs_manifest_copy(shard, replicas)
            for shard in self.version.shards
        )


@dataclass(frozen=True)
class CatalogSnapshot:
    revision: int
    open_intents: frozenset[str]
    # The key sets of the transfers into this cluster.
    key_digests: frozenset[str]
    # The remaining fields are indexed by version key. `records` omits retired, unpinned versions.
    records: dict[str, VersionRecord]
    pins: dict[str, list[Pin]]
    retired_keys: frozenset[str]

    def list_pinned_digests(self) -> frozenset[str]:
        pins = (pin for version_pins in self.pins.values() for pin in version_pins)
        return frozenset(pin.subset.keys.digest for pin in pins if pin.subset.keys)


class SnapshotReader:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._records: dict[str, VersionRecord] = {}
        self._slices: dict[bytes, PinSlice] = {}
        self._lock = asyncio.Lock()

    async def read_snapshot(self) -> CatalogSnapshot:
        ranges = [
            KeyRange(prefix, get_prefix_stop(prefix), keys_only=prefix != PIN_PREFIX)
            for prefix in (
                VERSION_PREFIX,
                RETIRED_PREFIX,
                INTENT_PREFIX,
                PIN_PREFIX,
                KEY_SET_PREFIX,
                KEY_UPLOAD_PREFIX,
            )
        ]
        while True:
            listing = await self._catalog.read(ranges)
            versions, retirements, intents, pin_entries, key_sets, key_uploads = listing.ranges
            retired_keys = frozenset(
                VERSION_PREFIX + entry.key.removeprefix(RETIRED_PREFIX) for entry in retirements
            )
            pins: dict[str, list[Pin]] = {}
            for pin in await self._decode_pins(pin_entries):
                pins.setdefault(get_version_key(pin.array, pin.version_id), []).append(pin)
            records = await self._load_records(
                [entry for entry in versions if entry.key in pins or entry.key not in retired_keys]
            )
            if records is not None:
                intent_ids = frozenset(entry.key.removeprefix(INTENT_PREFIX) for entry in intents)
                digests = frozenset(entry.key.split("/")[1] for entry in key_sets + key_uploads)
                return CatalogSnapshot(
                    listing.revision, intent_ids, digests, records, pins, retired_keys
                )

    async def _decode_pins(self, entries: list[Entry]) -> list[Pin]:
        """Restore the slices that are stored apart. A pin without one selects everything."""
        pins = [decode_record(entry.value, Pin) for entry in entries]
        known_slices, slices = self._slices, {}
        for index, pin in enumerate(pins):
            if not pin.has_slice_record:
                continue
            if pin.slice_digest not in known_slices and (
                entry := await self._catalog.get(PIN_SLICE_PREFIX + pin.id)
            ):
                loaded = decode_record(entry.value, PinSlice)
                known_slices[loaded.digest] = loaded
            if found := known_slices.get(pin.slice_digest):
                slices[found.digest] = found
                pins[index] = found.complete_pin(pin)
        self._slices = slices
        return pins

    async def _load_records(self, listed: list[Entry]) -> dict[str, VersionRecord] | None:
        """Return each record at exactly its listed revision, or None if one has changed since.

        The decoded records are kept in either case, so the next attempt reads only the changes.
        """
        # Concurrent callers must not each decode the same records.
        async with self._lock:
            known = self._records
            changed_keys = [
                entry.key
                for entry in listed
                if entry.key not in known or known[entry.key].revision != entry.revision
            ]
            for start in range(0, len(changed_keys), _READ_BATCH_SIZE):
                entries = await self._catalog.get_many(
                    changed_keys[start : start + _READ_BATCH_SIZE]
                )
                for entry in filter(None, entries):
                    if version := await decode_version(self._catalog, entry):
                        known[entry.key] = VersionRecord(version, entry.revision)
                await asyncio.sleep(0)
            records = {entry.key: known[entry.key] for entry in listed if entry.key in known}
            self._records = records.copy()
        is_exact = len(records) == len(listed) and all(
            records[entry.key].revision == entry.revision for entry in listed
        )
        return records if is_exact else None


@cache
def get_snapshot_reader(catalog: Catalog) -> SnapshotReader:
    """Return the reader that collection, repair and status share within a process."""
    return SnapshotReader(catalog)
