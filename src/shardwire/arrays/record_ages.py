"""The ages of expiring records: for how long their holders could have renewed them, and did not.

An interruption is a failed catalog call or a change of leader. Invariants:
- An age is a lower bound. It starts when a leader sees the record's revision, or a lease that lists
  it. Only leaders' monotonic clocks advance it, and never during an interruption.
- The first interruption after a renewal resets the age, because the same fault may have stopped
  the holder earlier. So an undisturbed leader has nothing to save.
- Later interruptions continue from the saved age, so a dead holder's records expire however often
  they recur. The write that saves an age shows that the catalog accepted renewals too.
- Nothing renews a tag, so no interruption resets its age, which is saved from the start.
"""

import heapq
import math
from collections.abc import Sequence

from msgspec import Struct

from shardwire.arrays.leases import LEASE_PREFIX, hash_key
from shardwire.arrays.pins import PIN_PREFIX, Pin
from shardwire.arrays.records import INTENT_PREFIX, RETIRED_PREFIX, Intent
from shardwire.arrays.tags import TAG_PREFIX
from shardwire.catalog import Catalog, Entry, decode_record, encode_record

AGES_KEY = "record-ages"
# An interruption discards at most this share of the time since the previous one.
_UNSAVED_SHARE = 0.25
# And at most this share of a tag's ttl.
_UNSAVED_TTL_SHARE = 0.01
_MIN_TAG_SAVE_INTERVAL_SECONDS = 1.0
# Bounds the tags, and the other records, in a write. The oldest expire first, and others then
# replace them.
_MAX_SAVED_COUNT = 4096

# The hash of a record's key, and its revision.
_RecordId = tuple[int, int]


class _SavedAges(Struct, frozen=True, array_like=True):
    # The ages include the leases up to this revision.
    revision: int = 0
    ages: list[tuple[_RecordId, float]] = []


def _needs_saved_age(entry: Entry) -> bool:
    if entry.key.startswith(PIN_PREFIX):
        return decode_record(entry.value, Pin).ttl is not None
    if entry.key.startswith(INTENT_PREFIX):
        return decode_record(entry.value, Intent).ttl is not None
    # A running statement needs a whole grace period to pin its retired version.
    return not entry.key.startswith(RETIRED_PREFIX)


class RecordAges:
    """The ages that one leader counts from one interruption to the next."""

    def __init__(self, saved_entry: Entry | None, now: float) -> None:
        saved = decode_record(saved_entry.value, _SavedAges) if saved_entry else _SavedAges()
        self._revision = saved.revision
        self._renewal_times = {record_id: now - age for record_id, age in saved.ages}
        self._saved_ids = set(self._renewal_times)
        # The records without a renewal since the interruption. None until the first snapshot.
        # The catalog's first leader follows no interruption.
        self._inherited_ids: set[_RecordId] | None = None if saved_entry else set()
        self._tag_ttls: dict[_RecordId, float | None] = {}
        self._must_save = saved_entry is None
        self._start_time = self._save_time = now

    def update_ages(
        self, entries: Sequence[Entry], start_time: float, now: float
    ) -> dict[Entry, float]:
        """Return the ages in a snapshot that was read between `start_time` and `now`."""
        renewed_hashes = {
            key_hash
            for entry in entries
            if entry.key.startswith(LEASE_PREFIX) and entry.revision > self._revision
            for key_hash in decode_record(entry.value, list[int])
        }
        ids = {entry: (hash_key(entry.key), entry.revision) for entry in entries}
        self._renewal_times = {
            each: now if each[0] in renewed_hashes else self._renewal_times.get(each, now)
            for each in ids.values()
        }
        self._revision = max((entry.revision for entry in entries), default=0)
        self._tag_ttls = {
            each: self._tag_ttls[each]
            if each in self._tag_ttls
            else decode_record(entry.value, Pin).ttl
            for entry, each in ids.items()
            if entry.key.startswith(TAG_PREFIX)
        }
        if self._inherited_ids is None:
            self._inherited_ids = {ids[entry] for entry in entries if _needs_saved_age(entry)}
            self._inherited_ids -= self._tag_ttls.keys()
        else:
            self._inherited_ids = {
                each
                for each in self._inherited_ids
                if each in self._renewal_times and each[0] not in renewed_hashes
            }
        # A successor may no longer find the lease that has renewed a saved record.
        self._must_save |= any(key_hash in renewed_hashes for key_hash, _ in self._saved_ids)
        return {entry: start_time - self._renewal_times[each] for entry, each in ids.items()}

    async def save_ages(self, catalog: Catalog, now: float, is_required: bool) -> None:
        """Write the ages as of `now`, if that is due or `is_required`."""
        ttls = {each: ttl for each, ttl in self._tag_ttls.items() if ttl is not None}
        tag_interval = _UNSAVED_TTL_SHARE * min(ttls.values(), default=math.inf)
        is_due = now - self._save_time > min(
            _UNSAVED_SHARE * (self._save_time - self._start_time),
            max(tag_interval, _MIN_TAG_SAVE_INTERVAL_SECONDS),
        )
        if not (is_required or self._must_save or (is_due and (self._inherited_ids or ttls))):
            return
        times = self._renewal_times
        ids = heapq.nsmallest(_MAX_SAVED_COUNT, self._inherited_ids or (), key=times.__getitem__)
        ids += heapq.nsmallest(_MAX_SAVED_COUNT, ttls, key=times.__getitem__)
        saved = _SavedAges(self._revision, [(each, now - times[each]) for each in ids])
        await catalog.transact({}, {AGES_KEY: encode_record(saved)})
        self._saved_ids, self._save_time, self._must_save = set(ids), now, False
