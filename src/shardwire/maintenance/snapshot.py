"""Snapshots of the catalog's pins and intents, and of the versions in some index groups."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

from shardwire.arrays.index_maintenance import delete_entries
from shardwire.arrays.pins import (
    KEY_SET_PREFIX,
    KEY_UPLOAD_PREFIX,
    PIN_PREFIX,
    PIN_SLICE_PREFIX,
    Pin,
    PinSlice,
)
from shardwire.arrays.records import (
    INTENT_PREFIX,
    RETIRED_PREFIX,
    VERSION_PREFIX,
    get_version_key,
    lacks_holders,
)
from shardwire.arrays.version_cache import VersionCache
from shardwire.arrays.version_records import decode_version
from shardwire.catalog import Catalog, Entry, decode_record
from shardwire.catalog.backend import KeyRange, ReadResult, build_prefix_range
from shardwire.catalog.version_index import DEFICIENT, HAS_KEYS, WIDE, Group
from shardwire.cluster.domains import Domains, compute_domain_digest, may_lack_domains
from shardwire.maintenance.health import get_holders
from shardwire.model.metadata import Version

_LISTED_RANGES = [
    build_prefix_range(prefix, keys_only=prefix != PIN_PREFIX)
    for prefix in (RETIRED_PREFIX, INTENT_PREFIX, PIN_PREFIX, KEY_SET_PREFIX, KEY_UPLOAD_PREFIX)
]
# A reader checks each changed array's entry in each of its groups. Beyond this, it reads them all.
_MAX_NODE_GROUP_COUNT = 32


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
            or not self.holders <= usable_nodes
            or self._may_lack_domains(domains)
        )

    def _may_lack_domains(self, domains: Domains) -> bool:
        digest, version = compute_domain_digest(self.holders, domains), self.version
        if digest not in self._domain_results:
            self._domain_results[digest] = any(
                may_lack_domains(shard, version.replicas, domains) for shard in version.shards
            )
        return self._domain_results[digest]

    @cached_property
    def holders(self) -> frozenset[int]:
        return frozenset[int]().union(*map(get_holders, self.version.shards))

    @cached_property
    def partition_owners(self) -> tuple[int, ...]:
        """Empty unless the version is partitioned."""
        version = self.version
        slices = version.list_published_shards() if version.ordering.partition_by else []
        return tuple(version.shards[indices.start].node for indices in slices)

    @cached_property
    def has_whole_partitions(self) -> bool:
        """Whether each partition's owner has all of its rows."""
        version, owners = self.version, self.partition_owners
        return all(
            shard.node == owner and not shard.lacks_owner
            for owner, indices in zip(owners, version.list_published_shards(), strict=False)
            for shard in version.shards[indices]
        )

    @cached_property
    def _lacks_holders(self) -> bool:
        return lacks_holders(self.version.shards, self.version.replicas)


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
    # The keys whose record differs from that of the reader's previous snapshot.
    changed_keys: frozenset[str]

    def list_pinned_digests(self) -> frozenset[str]:
        pins = (pin for version_pins in self.pins.values() for pin in version_pins)
        return frozenset(pin.subset.keys.digest for pin in pins if pin.subset.keys)


class SnapshotReader:
    def __init__(self, catalog: Catalog, groups: Collection[Group] | None = None) -> None:
        """Snapshots have at least the versions in `groups`, by default all."""
        self._catalog = catalog
        self.versions = VersionCache(catalog, groups, self._decode_record)
        self._slices: dict[bytes, PinSlice] = {}
        self._lock = asyncio.Lock()

    async def poll_changes(self, ranges: Sequence[KeyRange] = ()) -> ReadResult:
        """Read `ranges`, in one request with the stamps unless a snapshot is being read."""
        if self._lock.locked():
            return await self._catalog.read(ranges)
        async with self._lock:
            return await self.versions.poll_changes(ranges)

    async def read_snapshot(self, includes_expiring: bool = False) -> CatalogSnapshot:
        """With `includes_expiring`, `records` has the retired versions without a pin too."""
        retired_keys, pins = frozenset[str](), dict[str, list[Pin]]()

        async def select_omitted(listing: ReadResult) -> frozenset[str]:
            nonlocal retired_keys
            retirements, _, pin_entries, *_ = listing.ranges
            retired_keys = frozenset(
                VERSION_PREFIX + entry.key.removeprefix(RETIRED_PREFIX) for entry in retirements
            )
            pins.clear()
            for pin in await self._decode_pins(pin_entries):
                pins.setdefault(get_version_key(pin.array, pin.version_id), []).append(pin)
            return frozenset() if includes_expiring else retired_keys.difference(pins)

        async with self._lock:
            listing = await self.versions.update_records(_LISTED_RANGES, select_omitted)
            records, changed_keys = self.versions.values.copy(), self.versions.changed_keys
            self.versions.changed_keys = set()
        for key in () if includes_expiring else retired_keys.difference(pins):
            records.pop(key, None)
        _, intents, _, key_sets, key_uploads = listing.ranges
        return CatalogSnapshot(
            listing.revision,
            frozenset(entry.key.removeprefix(INTENT_PREFIX) for entry in intents),
            frozenset(entry.key.split("/")[1] for entry in key_sets + key_uploads),
            records,
            pins,
            retired_keys,
            frozenset(changed_keys),
        )

    async def delete_unused_entries(
        self,
        needs_entry: Callable[[Group, VersionRecord], bool],
        groups: Collection[Group],
        revision: int,
    ) -> None:
        """Check the changed arrays' entries in `groups`. Those after `revision` remain.

        `revision` is that of a snapshot. What `needs_entry` knows must not be older.
        """
        async with self._lock:
            keys = self.versions.list_unused_entries(groups, needs_entry)
        await delete_entries(self._catalog, keys, revision)

    async def _decode_record(self, entry: Entry) -> VersionRecord | None:
        version = await decode_version(self._catalog, entry)
        return None if version is None else VersionRecord(version, entry.revision)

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


def list_groups(nodes: Collection[int]) -> frozenset[Group] | None:
    """Return the groups of the versions that have keys, lack copies or have any on `nodes`."""
    if len(nodes) > _MAX_NODE_GROUP_COUNT:
        return None
    return frozenset({DEFICIENT, HAS_KEYS, *nodes, *([WIDE] if nodes else [])})


@lru_cache(maxsize=4)
def get_snapshot_reader(catalog: Catalog, groups: frozenset[Group] | None) -> SnapshotReader:
    """Return a reader that commands share."""
    return SnapshotReader(catalog, groups)
