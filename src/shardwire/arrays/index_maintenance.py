"""Builds the version index, and deletes its unused entries and old stamps.

catalog/version_index.py has the invariants. Two nodes may do any of this at once.
"""

import logging
from collections.abc import Sequence
from itertools import islice

from shardwire.arrays.records import build_index_entries
from shardwire.arrays.version_cache import VersionCache
from shardwire.arrays.version_records import decode_version, get_part_keys
from shardwire.catalog import Catalog, Entry, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.version_index import (
    DEFICIENT,
    INDEX_EPOCH_KEY,
    STAMP_FLOOR_KEY,
    STAMP_PREFIX,
    get_entry_key,
)
from shardwire.cluster.domains import map_domains, may_lack_domains
from shardwire.cluster.membership import CHANGE_KEY, Membership
from shardwire.model.metadata import list_holders

logger = logging.getLogger(__name__)

# Each node's poll makes the catalog scan all stamps. A node that misses one lists its arrays again.
STAMP_TTL_SECONDS = 10.0
_MAX_RETAINED_STAMP_COUNT = 64


async def build_index(catalog: Catalog, membership: Membership) -> None:
    """Write the entries of all records, unless the index is complete."""
    marker = await catalog.get(INDEX_EPOCH_KEY)
    epoch = catalog.identity.epoch.encode()
    if marker is not None and marker.value == epoch:
        return
    await membership.refresh()
    member_revision, domains = membership.revision, map_domains(membership.list_members())

    async def list_entry_keys(entry: Entry) -> list[str] | None:
        if (version := await decode_version(catalog, entry)) is None:
            return None
        keys = list(build_index_entries(version, bool(get_part_keys(entry.value)), None).puts)
        if not list_holders(version.shards) <= domains.keys() or any(
            may_lack_domains(shard, version.replicas, domains) for shard in version.shards
        ):
            keys.append(get_entry_key(DEFICIENT, version.array))
        return keys

    cache = VersionCache(catalog, None, list_entry_keys)
    await cache.update_records([])
    keys = (key for each in cache.values.values() for key in each)
    while batch := dict.fromkeys(islice(keys, MAX_OPERATION_COUNT), b""):
        await catalog.transact({}, batch)
    # A registration can invalidate the index.
    if await catalog.transact({CHANGE_KEY: member_revision}, {INDEX_EPOCH_KEY: epoch}):
        logger.info("indexed %d versions", len(cache.values))


async def delete_entries(catalog: Catalog, keys: Sequence[str], snapshot_revision: int) -> None:
    """Delete index entries that no record needed at `snapshot_revision`."""
    # Each deletion adds a stamp.
    batch_size = MAX_OPERATION_COUNT // 2
    for start in range(0, len(keys), batch_size):
        entries = filter(None, await catalog.get_many(keys[start : start + batch_size]))
        expected = {e.key: e.revision for e in entries if e.revision <= snapshot_revision}
        if expected:
            await catalog.commit(Transaction(expected, deletes=list(expected)))


class StampExpiry:
    """Each pass deletes the stamps that the previous pass saw, if there are many."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._stamps: set[Entry] = set()

    async def expire_stamps(self) -> None:
        catalog = self._catalog
        stamps = {entry async for entry in catalog.scan_prefix(STAMP_PREFIX)}
        expired, self._stamps = list(stamps & self._stamps), stamps
        if len(expired) <= _MAX_RETAINED_STAMP_COUNT:
            return
        entry = await catalog.get(STAMP_FLOOR_KEY)
        floor = max(stamp.revision for stamp in expired)
        floor = max(floor, decode_record(entry.value, int) if entry else ABSENT)
        expected = {STAMP_FLOOR_KEY: entry.revision if entry else ABSENT}
        if await catalog.transact(expected, {STAMP_FLOOR_KEY: encode_record(floor)}) is None:
            return
        for start in range(0, len(expired), MAX_OPERATION_COUNT):
            batch = {e.key: e.revision for e in expired[start : start + MAX_OPERATION_COUNT]}
            await catalog.commit(Transaction(batch, deletes=list(batch)))
