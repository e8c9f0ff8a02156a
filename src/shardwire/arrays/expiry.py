"""Expiry of pins, intents, retired versions, their parts and tombstones.

Records hold no timestamps: `record_ages` counts their ages. Each deletion compares the record's
revision, so several nodes may expire records.
"""

import time
from collections.abc import Awaitable, Callable, Sequence
from functools import reduce
from operator import or_

from msgspec.structs import replace

from shardwire.arrays.index_maintenance import delete_entries
from shardwire.arrays.leases import LEASE_PREFIX
from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS
from shardwire.arrays.pins import (
    KEY_UPLOAD_PREFIX,
    PIN_PREFIX,
    TOMBSTONE_PREFIX,
    Pin,
    build_release_pin,
)
from shardwire.arrays.record_ages import AGES_KEY, RecordAges
from shardwire.arrays.records import (
    ANNOUNCE_GARBAGE,
    ANY_ARRAY,
    INTENT_PREFIX,
    RETIRED_PREFIX,
    RETIREMENT_GRACE_SECONDS,
    Intent,
    Retirement,
    get_version_key,
)
from shardwire.arrays.version_cache import VersionCache
from shardwire.arrays.version_records import PART_PREFIX, get_part_keys
from shardwire.catalog import Catalog, Entry, Transaction, decode_record, encode_record
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.version_index import HAS_PARTS
from shardwire.errors import ShardwireError

EXPIRY_INTERVAL_SECONDS = 0.35
# The time after which an unpinned retired version has normally been deleted.
RETIREMENT_DELAY_SECONDS = RETIREMENT_GRACE_SECONDS + 2.5 * EXPIRY_INTERVAL_SECONDS
# Far longer than the timeout of any request that acquires a pin.
TOMBSTONE_TTL_SECONDS = 600.0
_MAX_CLOCK_STEP_SECONDS = 1.0
# Each deletion writes at most four keys of its own, and one that all share.
_BATCH_SIZE = (MAX_OPERATION_COUNT - 1) // 4


class RunningClock:
    """Omits most of a pause between two readings, during which nobody could renew."""

    def __init__(self) -> None:
        self._reading_time, self._seconds = time.monotonic(), 0.0

    def get_time(self) -> float:
        previous_time, self._reading_time = self._reading_time, time.monotonic()
        self._seconds += min(self._reading_time - previous_time, _MAX_CLOCK_STEP_SECONDS)
        return self._seconds


class RecordExpiry:
    def __init__(self, catalog: Catalog, get_time: Callable[[], float] | None = None) -> None:
        get_time = get_time or RunningClock().get_time
        self._catalog = catalog
        self._get_time = get_time
        self._ages: RecordAges | None = None
        self._tombstones: list[Entry] = []
        self._tombstone_scan_time = get_time()

    def reset_ages(self) -> None:
        """Continue from the saved ages in the next pass."""
        self._ages = None

    async def expire_records(self) -> None:
        """Delete the pins and intents past their ttl, and the retired versions without a pin."""
        try:
            await self._delete_expired_records()
        except ShardwireError:
            # Holders cannot renew during an outage, so it must not count against them.
            self.reset_ages()
            raise

    async def _delete_expired_records(self) -> None:
        if self._ages is None:
            self._ages = RecordAges(await self._catalog.get(AGES_KEY), self._get_time())
        start_time = self._get_time()
        entries = await self._catalog.list_prefixes(
            [PIN_PREFIX, INTENT_PREFIX, RETIRED_PREFIX, LEASE_PREFIX, KEY_UPLOAD_PREFIX]
        )
        now = self._get_time()
        deletions, is_expiry_near = _plan_deletions(
            self._ages.update_ages(entries, start_time, now)
        )
        # If the catalog refuses this write, it has refused the renewals too.
        await self._ages.save_ages(self._catalog, start_time, is_required=is_expiry_near)
        await _commit_batches(self._catalog, deletions)

    async def expire_tombstones(self) -> None:
        """Delete the tombstones that a scan saw at least TOMBSTONE_TTL_SECONDS ago."""
        if self._get_time() - self._tombstone_scan_time < TOMBSTONE_TTL_SECONDS:
            return
        await _commit_batches(
            self._catalog,
            [Transaction({e.key: e.revision}, deletes=[e.key]) for e in self._tombstones],
        )
        entries = self._catalog.scan_prefix(TOMBSTONE_PREFIX, keys_only=True)
        self._tombstones = [entry async for entry in entries]
        self._tombstone_scan_time = self._get_time()


class PartExpiry:
    def __init__(
        self, catalog: Catalog, find_unsettled_epoch: Callable[[], Awaitable[str | None]]
    ) -> None:
        self._catalog = catalog
        self._find_unsettled_epoch = find_unsettled_epoch
        self._users = VersionCache(catalog, [HAS_PARTS], _decode_part_keys)
        # The parts at the first pass of the unsettled epoch, to which a later fork may refer.
        self._unsettled_epoch: str | None = None
        self._retained_keys: set[str] = set()

    async def expire_parts(self) -> int:
        """Delete the parts to which no record refers. Return the number of scanned parts."""
        catalog, users = self._catalog, self._users
        parts = [entry async for entry in catalog.scan_prefix(PART_PREFIX, keys_only=True)]
        if not (parts or users.values):
            return 0
        if (epoch := await self._find_unsettled_epoch()) != self._unsettled_epoch:
            # `parts` may be those of the previous epoch.
            entries = catalog.scan_prefix(PART_PREFIX, keys_only=True)
            self._retained_keys = {entry.key async for entry in entries} if epoch else set()
            self._unsettled_epoch = epoch
        revision = (await users.update_records([])).revision
        users.changed_keys.clear()
        used_keys = self._retained_keys.union(*users.values.values())
        unused = [entry for entry in parts if entry.key not in used_keys]
        await _commit_batches(
            catalog, [Transaction({e.key: e.revision}, deletes=[e.key]) for e in unused]
        )
        entry_keys = users.list_unused_entries([HAS_PARTS], lambda _, part_keys: bool(part_keys))
        await delete_entries(catalog, entry_keys, revision)
        return len(parts)


async def _decode_part_keys(entry: Entry) -> tuple[str, ...]:
    return get_part_keys(entry.value) or ()


async def _commit_batches(catalog: Catalog, deletions: Sequence[Transaction]) -> None:
    # A batch that loses to a renewal is planned again by the next pass.
    for start in range(0, len(deletions), _BATCH_SIZE):
        await catalog.commit(reduce(or_, deletions[start : start + _BATCH_SIZE]))


def _plan_deletions(ages: dict[Entry, float]) -> tuple[list[Transaction], bool]:
    """Also return whether a pin or intent is within one renewal interval of its expiry.

    `ages` holds every pin, intent, lease and retirement marker of one snapshot.
    """
    pins = {
        entry.key: decode_record(entry.value, Pin)
        for entry in ages
        if entry.key.startswith(PIN_PREFIX)
    }
    # A fork has the version IDs of its array.
    pinned_versions = {(pin.array, pin.version_id) for pin in pins.values()}
    deletions, is_expiry_near = [], False
    for entry, age in ages.items():
        deletion = Transaction({entry.key: entry.revision}, deletes=[entry.key])
        if pin := pins.get(entry.key):
            if _is_expired(age, pin.ttl):
                deletions.append(deletion | build_release_pin(pin.id, pin))
            elif pin.phase == "committing" and _is_expired(age, pin.slot_ttl):
                # Its destination may have committed, so it stays. But it no longer needs a slot.
                value = encode_record(replace(pin, phase="committed"))
                deletions.append(Transaction(deletion.expected, {entry.key: value}))
            is_expiry_near |= _is_expired(age + LEASE_RENEWAL_SECONDS, pin.ttl)
        elif entry.key.startswith((LEASE_PREFIX, KEY_UPLOAD_PREFIX)):
            if _is_expired(age, LEASE_TTL_SECONDS):
                deletions.append(deletion)
        elif entry.key.startswith(INTENT_PREFIX):
            intent = decode_record(entry.value, Intent)
            if _is_expired(age, intent.ttl):
                # One that was opened in advance has probably not been used.
                deletions.append(
                    deletion if intent.array == ANY_ARRAY else deletion | ANNOUNCE_GARBAGE
                )
            is_expiry_near |= _is_expired(age + LEASE_RENEWAL_SECONDS, intent.ttl)
        elif _is_expired(age, RETIREMENT_GRACE_SECONDS):
            retirement = decode_record(entry.value, Retirement)
            if (retirement.array, retirement.version_id) not in pinned_versions:
                version_key = get_version_key(retirement.array, retirement.version_id)
                # A pin has delayed the deletion, so the nodes no longer expect it.
                if age > RETIREMENT_DELAY_SECONDS:
                    deletion |= ANNOUNCE_GARBAGE
                deletions.append(deletion | Transaction(deletes=[version_key]))
    return deletions, is_expiry_near


def _is_expired(age: float, ttl: float | None) -> bool:
    return ttl is not None and age >= ttl
