"""The version records of some index groups, kept current by reading only the changed arrays.

After `update_records`, the cache has every record that was in one of its groups at the revision of
the result, with exactly the contents of that revision. It also has the other records of those
arrays, and perhaps arrays that have left the groups.

An array is *stale* from the read that returns its stamp until the cache has listed it. A listing
from a later request counts for the result only if no stamp of the array has appeared in between.
Many busy arrays prevent that, so after a few attempts the later requests read at the revision of
the first. Only if the backend has discarded it, as SQLite and a small etcd database soon do, one
request lists all version keys.
catalog/version_index.py has the invariants on which this rests.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from itertools import chain, islice
from typing import Generic, TypeVar

from msgspec.structs import replace

from shardwire.arrays.records import get_version_key
from shardwire.catalog import Catalog, Entry, decode_record
from shardwire.catalog.backend import CompactedError, KeyRange, ReadResult, build_prefix_range
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.version_index import (
    INDEX_EPOCH_KEY,
    STAMP_FLOOR_KEY,
    STAMP_PREFIX,
    VERSION_PREFIX,
    Group,
    get_array_name,
    get_entry_key,
)

Value = TypeVar("Value")

# The ranges of one request that are left for arrays.
_MAX_RANGE_COUNT = MAX_OPERATION_COUNT - 12
# Bounds how long decoding occupies the event loop, and the size of a response.
_LOAD_BATCH_SIZE = 32
_STAMP_POLL_ENTRY_COUNT = 5000
_MAX_BATCHED_ATTEMPT_COUNT = 3


class VersionCache(Generic[Value]):
    """Calls must not overlap."""

    def __init__(
        self,
        catalog: Catalog,
        groups: Collection[Group] | None,
        decode_entry: Callable[[Entry], Awaitable[Value | None]],
    ) -> None:
        """`groups=None` selects all arrays. `decode_entry` returns None if the record changed."""
        self._catalog = catalog
        self._groups = groups
        self._decode_entry = decode_entry
        # By version key.
        self.values: dict[str, Value] = {}
        self._unloaded: dict[str, Entry] = {}
        # The revision of each record, by array name and version key.
        self._arrays: dict[str, dict[str, int]] = {}
        # The version keys whose value was added, replaced or removed. The owner clears the set.
        self.changed_keys: set[str] = set()
        # The groups with an entry for each array that was listed since the last check.
        self._listed_groups: dict[str, Sequence[Group]] = {}
        self.revision = 0
        # The catalog's epoch, and the revision of its INDEX_EPOCH_KEY if the index is complete.
        self._index_state: tuple[str, int | None] | None = None
        self._needs_reset = True
        # Each with the groups in which it has just been found. With none, they must be checked.
        self._stale: dict[str, tuple[Group, ...]] = {}
        # These will probably change again, so they are listed together with the stamps.
        self._busy_arrays: list[str] = []

    @property
    def is_indexed(self) -> bool:
        return self._index_state is not None and self._index_state[1] is not None

    def has_changes(self) -> bool:
        """An array that has just joined a group counts only after the next poll."""
        return self._needs_reset or any(name in self._arrays for name in self._stale)

    def list_arrays(self) -> list[str]:
        return list(self._arrays)

    def list_keys(self, array: str) -> list[str]:
        return list(self._arrays.get(array, ()))

    def list_unused_entries(
        self, groups: Collection[Group], needs_entry: Callable[[Group, Value], bool]
    ) -> list[str]:
        """Return the keys of the entries in `groups` that were found, and that no record needs."""

        def is_needed(group: Group, name: str) -> bool:
            values = map(self.values.get, self.list_keys(name))
            return any(value is None or needs_entry(group, value) for value in values)

        listed, self._listed_groups = self._listed_groups, {}
        return [
            get_entry_key(group, name)
            for name, found_groups in listed.items()
            for group in found_groups
            if group in groups and not is_needed(group, name)
        ]

    async def poll_changes(self, ranges: Sequence[KeyRange]) -> ReadResult:
        """Read the new stamps, and dismiss the arrays of earlier ones that are in no group."""
        pending = [name for name in self._stale if name not in self._arrays]
        while True:
            names = self._take_batch(pending)
            result, _ = await self._read_arrays(names, ranges, lists_versions=False)
            if self._needs_reset or not (pending := pending[len(names) :]):
                return result

    async def update_records(
        self,
        ranges: Sequence[KeyRange],
        select_omitted: Callable[[ReadResult], Awaitable[Collection[str]]] | None = None,
    ) -> ReadResult:
        """Return the entries of `ranges`. `select_omitted` returns version keys not to load."""
        failure_count = 0
        while True:
            is_batched = failure_count < _MAX_BATCHED_ATTEMPT_COUNT
            result = await (self._list_in_batches if is_batched else self._list_at_revision)(ranges)
            if self._needs_reset:
                await self._reset_listing()
                continue
            if result is None:
                failure_count += 1
                continue
            omitted_keys = await select_omitted(result) if select_omitted else ()
            if await self._load_records(self._unloaded.keys() - omitted_keys):
                return result

    async def _list_in_batches(self, ranges: Sequence[KeyRange]) -> ReadResult | None:
        """Return None if the listing is not that of one revision."""
        names = self._take_batch(chain(self._busy_arrays, self._stale))
        result, stamped = await self._read_arrays(names, ranges)
        self._busy_arrays = list(stamped)
        pending, is_exact = dict.fromkeys(self._stale), True
        while pending and not self._needs_reset:
            names = self._take_batch(pending)
            _, stamped = await self._read_arrays(names, [])
            if changed := [name for name in stamped if name in pending]:
                self._busy_arrays[:0], is_exact = changed, False
            for name in names:
                del pending[name]
        return result if is_exact else None

    async def _list_at_revision(self, ranges: Sequence[KeyRange]) -> ReadResult | None:
        result, self._busy_arrays = await self._read_arrays([], ranges)
        epoch = self._catalog.identity.epoch
        while self._stale and not self._needs_reset:
            names = self._take_batch(self._stale)
            checked_groups = [self._list_checked_groups(name) for name in names]
            requested = self._build_ranges(names, checked_groups, lists_versions=True)
            try:
                response = await self._catalog.read(
                    [replace(keys, revision=result.revision) for keys in requested]
                )
            except CompactedError:
                return await self._list_at_once(ranges)
            self._needs_reset = epoch != self._catalog.identity.epoch
            self._record_ranges(names, checked_groups, iter(response.ranges), lists_versions=True)
        return result

    async def _list_at_once(self, ranges: Sequence[KeyRange]) -> ReadResult | None:
        """List the stale arrays in one request, whose cost grows with the catalog."""
        groups = list(self._groups or ()) if self.is_indexed else []
        prefixes = [VERSION_PREFIX, *(get_entry_key(group, "") for group in groups)]
        listings = [build_prefix_range(prefix, keys_only=True) for prefix in prefixes]
        result, self._busy_arrays = await self._read_arrays([], [*ranges, *listings])
        if self._needs_reset:
            return None
        versions, *group_entries = result.ranges[len(ranges) :]
        entry_keys = {entry.key for entry in chain(*group_entries)}
        listed = _group_by_array(versions)
        for name in list(self._stale):
            present = [group for group in groups if get_entry_key(group, name) in entry_keys]
            self._record_listing(name, listed[name] if present or not groups else [], present)
        return ReadResult(result.revision, result.ranges[: len(ranges)])

    def _take_batch(self, names: Iterable[str]) -> list[str]:
        batch, range_count = dict[str, None](), 0
        for name in names:
            range_count += 1 + len(self._list_checked_groups(name))
            if range_count > _MAX_RANGE_COUNT:
                break
            batch[name] = None
        return list(batch)

    def _list_checked_groups(self, array: str) -> Collection[Group]:
        is_known = self._groups is None or not self.is_indexed or self._stale.get(array)
        return () if is_known else self._groups or ()

    async def _read_arrays(
        self, names: Sequence[str], ranges: Sequence[KeyRange], lists_versions: bool = True
    ) -> tuple[ReadResult, list[str]]:
        """List the arrays, and return the entries of `ranges` and the newly stamped arrays."""
        stamps = replace(build_prefix_range(STAMP_PREFIX), min_revision=self.revision + 1)
        requested = [KeyRange(INDEX_EPOCH_KEY), KeyRange(STAMP_FLOOR_KEY), *ranges]
        requested += [] if self._needs_reset else [stamps]
        checked_groups = [self._list_checked_groups(name) for name in names]
        requested += self._build_ranges(names, checked_groups, lists_versions)
        epoch = self._catalog.identity.epoch
        response = await self._catalog.read(requested)
        found = iter(response.ranges)
        markers, floors = next(found), next(found)
        result = ReadResult(response.revision, list(islice(found, len(ranges))))
        is_indexed = bool(markers) and markers[0].value == epoch.encode()
        index_state = epoch, markers[0].revision if is_indexed else None
        self._needs_reset |= (
            index_state != self._index_state
            or epoch != self._catalog.identity.epoch
            or any(decode_record(floor.value, int) > self.revision for floor in floors)
        )
        self._index_state, self.revision = index_state, response.revision
        if self._needs_reset:
            return result, []
        stamped = [stamp.key.removeprefix(STAMP_PREFIX) for stamp in next(found)]
        self._stale.update(dict.fromkeys(stamped, ()))
        self._record_ranges(names, checked_groups, found, lists_versions)
        return result, stamped

    def _build_ranges(
        self,
        names: Sequence[str],
        checked_groups: Sequence[Collection[Group]],
        lists_versions: bool,
    ) -> list[KeyRange]:
        requested = []
        for name, groups in zip(names, checked_groups, strict=True):
            requested += [KeyRange(get_entry_key(group, name)) for group in groups]
            if lists_versions:
                # An array that has not changed lately has one record, which saves a request.
                is_new = bool(self._stale.get(name)) and not self._arrays.get(name)
                requested.append(build_prefix_range(get_version_key(name, ""), not is_new))
        return requested

    def _record_ranges(
        self,
        names: Sequence[str],
        checked_groups: Sequence[Collection[Group]],
        found: Iterator[list[Entry]],
        lists_versions: bool,
    ) -> None:
        for name, groups in zip(names, checked_groups, strict=True):
            present = [group for group in groups if next(found)] or self._stale.get(name, ())
            is_member = bool(present) or not groups
            if lists_versions:
                entries = next(found)
                self._record_listing(name, entries if is_member else [], present)
            elif is_member:
                self._arrays[name] = {}
            else:
                del self._stale[name]

    def _record_listing(self, array: str, entries: list[Entry], groups: Sequence[Group]) -> None:
        self._set_versions(array, entries)
        self._stale.pop(array, None)
        self._listed_groups.pop(array, None)
        if groups:
            self._listed_groups[array] = groups

    async def _reset_listing(self) -> None:
        """The pages are separate snapshots. The stamps after `revision` reveal the differences."""
        self._needs_reset, self._stale, self._listed_groups = False, {}, {}
        try:
            if self._groups is None or not self.is_indexed:
                entries = await self._scan_prefix(VERSION_PREFIX, bool(self._arrays))
                listed = _group_by_array(entries)
                for name in self._arrays | listed:
                    self._set_versions(name, listed[name])
                return
            found: dict[str, tuple[Group, ...]] = {}
            for group in self._groups:
                for entry in await self._scan_prefix(get_entry_key(group, ""), keys_only=True):
                    name = entry.key.rpartition("/")[2]
                    found[name] = (*found.get(name, ()), group)
            self._stale = found | self._stale
            for name in self._arrays.keys() - self._stale.keys():
                self._set_versions(name, [])
        except BaseException:
            self._needs_reset = True
            raise

    async def _scan_prefix(self, prefix: str, keys_only: bool) -> list[Entry]:
        entries = []
        async for entry in self._catalog.scan_prefix(prefix, keys_only):
            entries.append(entry)
            if len(entries) % _STAMP_POLL_ENTRY_COUNT == 0:
                # The stamps would expire during a long scan.
                await self._read_arrays([], [])
        return entries

    def _set_versions(self, array: str, entries: list[Entry]) -> None:
        previous = self._arrays.pop(array, {})
        revisions = {entry.key: entry.revision for entry in entries}
        for key, revision in previous.items():
            if revisions.get(key) != revision:
                self._unloaded.pop(key, None)
                if self.values.pop(key, None) is not None:
                    self.changed_keys.add(key)
        for entry in entries:
            if previous.get(entry.key) != entry.revision:
                self._unloaded[entry.key] = entry
        if revisions:
            self._arrays[array] = revisions

    async def _load_records(self, keys: Collection[str]) -> bool:
        """Return False if a record has changed since it was listed. The others stay loaded."""
        is_exact, ordered_keys = True, sorted(keys)
        for start in range(0, len(keys), _LOAD_BATCH_SIZE):
            listed = {k: self._unloaded[k] for k in ordered_keys[start : start + _LOAD_BATCH_SIZE]}
            unread_keys = [key for key, entry in listed.items() if not entry.value]
            found = await self._catalog.get_many(unread_keys) if unread_keys else []
            entries = listed | dict(zip(unread_keys, found, strict=True))
            for key, entry in entries.items():
                value = None
                if entry is not None and entry.revision == listed[key].revision:
                    value = await self._decode_entry(entry)
                if value is None:
                    is_exact = False
                    continue
                self.values[key] = value
                self.changed_keys.add(key)
                del self._unloaded[key]
            await asyncio.sleep(0)
        return is_exact


def _group_by_array(versions: Iterable[Entry]) -> defaultdict[str, list[Entry]]:
    listed = defaultdict[str, list[Entry]](list)
    for entry in versions:
        listed[get_array_name(entry.key)].append(entry)
    return listed
