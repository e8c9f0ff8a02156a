"""Catalog records of arrays, versions and intents: their keys, loaders and transactions.

arrays/NAME          the ID of the array's current version
versions/NAME/ID     a Version; its blocks are kept for as long as this key exists
version-parts/HASH   a schema or a list of shards, which version records share
retired/NAME/ID      marks a version that is deleted once it has no pin
intents/ID           an open writer; its blocks are kept for as long as this key exists
garbage-announced    rewritten to make every node collect soon; only a hint

catalog/version_index.py has the keys that list the versions by holder.
"""

import dataclasses
import hashlib
from collections.abc import Iterable, MutableMapping, Sequence

from cachetools import LRUCache, TTLCache
from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays.version_records import PartKeys, decode_version, encode_version, get_part_keys
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record, version_index
from shardwire.catalog.backend import ABSENT, KeyRange, build_prefix_range, get_prefix_stop
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.version_index import ARRAY_PREFIX as ARRAY_PREFIX
from shardwire.catalog.version_index import VERSION_PREFIX as VERSION_PREFIX
from shardwire.cluster.placement import lacks_manifest_copies
from shardwire.errors import CorruptDataError
from shardwire.limits import MAX_NAME_LENGTH
from shardwire.model.metadata import Shard, Version, list_holders

RETIRED_PREFIX = "retired/"
INTENT_PREFIX = "intents/"
GARBAGE_KEY = "garbage-announced"
ANNOUNCE_GARBAGE = Transaction(puts={GARBAGE_KEY: b""})

# The `array` of an intent that a commit has opened in advance.
ANY_ARRAY = ""

# How long a retired version stays readable without a pin.
RETIREMENT_GRACE_SECONDS = 2.0

MAX_LISTED_NAME_COUNT = 1000

# More holders than this would take too many of a transaction's writes.
_MAX_NODE_ENTRY_COUNT = 32
_FORK_SEPARATOR = "@fork-"
_FORK_ID_LENGTH = 12
_MAX_BASE_NAME_LENGTH = MAX_NAME_LENGTH - len(_FORK_SEPARATOR) - _FORK_ID_LENGTH


class ArrayPointer(Struct, frozen=True):
    version_id: str


class Retirement(Struct, frozen=True):
    array: str
    version_id: str


class Intent(Struct, frozen=True):
    array: str
    # Seconds without renewal after which the intent is aborted. None never expires.
    ttl: float | None


class ArrayState(Struct, frozen=True):
    """An array name as one snapshot saw it. `version` is None if the name was absent."""

    name: str
    version: Version | None = None
    pointer_revision: int = ABSENT
    version_revision: int = ABSENT
    part_keys: PartKeys | None = None


# By catalog epoch and array name. An unchanged version record is not transferred again.
_known_states: LRUCache[tuple[str, str], ArrayState] = LRUCache(256)
_large_catalogs: MutableMapping[Catalog, None] = TTLCache(16, 3600)
# The IDs of the versions that this process has tried to publish.
_proposed_ids: LRUCache[str, None] = LRUCache(4096)


def get_array_key(array: str) -> str:
    return ARRAY_PREFIX + array


def get_version_key(array: str, version_id: str) -> str:
    return f"{VERSION_PREFIX}{array}/{version_id}"


def get_retired_key(array: str, version_id: str) -> str:
    return f"{RETIRED_PREFIX}{array}/{version_id}"


def get_intent_key(intent_id: str) -> str:
    return INTENT_PREFIX + intent_id


def get_base_name(array: str) -> str:
    """Return what an array's name has in common with its forks."""
    name = array.partition(_FORK_SEPARATOR)[0]
    if len(name) <= _MAX_BASE_NAME_LENGTH:
        return name
    digest = hashlib.sha256(name.encode()).hexdigest()[:_FORK_ID_LENGTH]
    return name[: _MAX_BASE_NAME_LENGTH - _FORK_ID_LENGTH] + digest


def build_namespace(array: str, operation_id: str) -> str:
    """Return the namespace of a version whose objects are all new. The name is only for logs."""
    return f"{array}+{operation_id[:16]}"


def get_namespace(version: Version) -> str:
    """Only versions with equal namespaces share object IDs. Renames, forks and restores keep it."""
    return version.namespace or get_base_name(version.array)


def build_fork_name(array: str, version_id: str) -> str:
    """Return the name under which recovery keeps a second history's version of `array`."""
    return get_base_name(array) + _FORK_SEPARATOR + version_id[-_FORK_ID_LENGTH:]


def get_known_state(catalog: Catalog, name: str) -> ArrayState:
    """Return the latest state in which this process has seen the array exist. It may be stale."""
    return _known_states.get((catalog.identity.epoch, name)) or ArrayState(name)


def remember_state(catalog: Catalog, state: ArrayState) -> None:
    if state.version_revision > get_known_state(catalog, state.name).version_revision:
        _known_states[catalog.identity.epoch, state.name] = state


async def load_array(catalog: Catalog, name: str) -> ArrayState:
    """Take one read, unless repair has rewritten a retired version since the last change."""
    prefix = get_version_key(name, "")
    cached = get_known_state(catalog, name)
    newest = KeyRange(
        prefix,
        get_prefix_stop(prefix),
        min_revision=cached.version_revision + 1,
        limit=1,
        newest_first=True,
    )
    candidates = [newest]
    while True:
        pointers, *found = (await catalog.read([KeyRange(get_array_key(name)), *candidates])).ranges
        if not pointers:
            return ArrayState(name)
        version_id = decode_record(pointers[0].value, ArrayPointer).version_id
        entries = {entry.key: entry for entries in found for entry in entries}
        if not entries and cached.version and cached.version.id == version_id:
            return replace(cached, pointer_revision=pointers[0].revision)
        if entry := entries.get(prefix + version_id):
            if (version := await decode_version(catalog, entry)) is None:
                continue
            part_keys = get_part_keys(entry.value)
            state = ArrayState(name, version, pointers[0].revision, entry.revision, part_keys)
            remember_state(catalog, state)
            return state
        if KeyRange(prefix + version_id) in candidates:
            raise CorruptDataError(f"array {name!r} refers to the missing version {version_id}")
        candidates = [KeyRange(prefix + version_id), newest]


async def load_version(catalog: Catalog, array: str, version_id: str) -> tuple[Version, int] | None:
    """Return a current or retired version and the revision of its record."""
    while entry := await catalog.get(get_version_key(array, version_id)):
        if version := await decode_version(catalog, entry):
            return version, entry.revision
    return None


async def list_array_names(catalog: Catalog, limit: int, prefix: str = "") -> list[str]:
    keys = replace(build_prefix_range(ARRAY_PREFIX + prefix, keys_only=True), limit=limit)
    (entries,) = (await catalog.read([keys])).ranges
    return [entry.key.removeprefix(ARRAY_PREFIX) for entry in entries]


async def list_few_array_names(catalog: Catalog) -> list[str] | None:
    """Return all names, or None if they are many. etcd visits every key whatever the limit."""
    if catalog not in _large_catalogs:
        if (
            len(names := await list_array_names(catalog, MAX_LISTED_NAME_COUNT + 1))
            <= MAX_LISTED_NAME_COUNT
        ):
            return names
        _large_catalogs[catalog] = None
    return None


async def load_changed_arrays(catalog: Catalog, revision: int) -> list[ArrayState] | None:
    """Return the arrays that have changed after `revision`, or None if that is unknown."""
    stamps = replace(build_prefix_range(version_index.STAMP_PREFIX), min_revision=revision + 1)
    floors, entries = (await catalog.read([KeyRange(version_index.STAMP_FLOOR_KEY), stamps])).ranges
    floor = decode_record(floors[0].value, int) if floors else ABSENT
    if revision < max(floor, catalog.identity.revision_offset):
        return None
    names = (entry.key.removeprefix(version_index.STAMP_PREFIX) for entry in entries)
    return [await load_array(catalog, name) for name in names]


def lacks_holders(shards: Iterable[Shard], replicas: int) -> bool:
    return any(
        min(shard.copy_count, len(shard.manifest_holders)) < replicas
        or shard.earlier_manifests
        or lacks_manifest_copies(shard.manifest_holders, shard.extent_holders, replicas)
        for shard in shards
        if shard.manifest_id is not None
    )


def build_index_entries(version: Version, has_parts: bool, base: ArrayState | None) -> Transaction:
    """The transaction must compare `base`, a state of the same array."""
    previous = base.version if base else None
    shards, previous_shards = set(version.shards), set(previous.shards if previous else ())
    added_shards = shards - previous_shards
    nodes = list_holders(added_shards) - list_holders(previous_shards - shards)
    conditions = {
        version_index.WIDE: len(nodes) > _MAX_NODE_ENTRY_COUNT,
        version_index.DEFICIENT: lacks_holders(shards, version.replicas),
        version_index.HAS_KEYS: version.key_digest and not (previous and previous.key_digest),
        version_index.HAS_PARTS: has_parts and not (base and base.part_keys),
        version_index.PARTITIONED: version.ordering.partition_by,
    }
    groups = [group for group, is_member in conditions.items() if is_member]
    nodes = set() if version_index.WIDE in groups else nodes
    return version_index.build_entries(version.array, [*groups, *nodes])


def build_all_entries(array: str) -> Transaction:
    """Return index entries that suffice for any record. Nodes delete the needless ones later."""
    groups = version_index.DEFICIENT, version_index.HAS_KEYS, version_index.HAS_PARTS
    return version_index.build_entries(
        array, [version_index.WIDE, version_index.PARTITIONED, *groups]
    )


def limit_index_entries(transaction: Transaction) -> Transaction:
    """Replace the entries of nodes by wide ones, if the transaction has too many writes."""
    if version_index.count_writes(transaction) <= MAX_OPERATION_COUNT:
        return transaction
    return dataclasses.replace(transaction, puts=version_index.merge_node_entries(transaction))


def build_publish(state: ArrayState, version: Version) -> Transaction:
    """Make `version` current and retire its predecessor, if the array still has `state`."""
    version_key = get_version_key(version.array, version.id)
    if version.pending_transfer and not version.published_row_counts:
        version = replace(version, published_row_counts=tuple(s.row_count for s in version.shards))
    # Another node's parts are written again, so that recovery does not need that node's log.
    is_own = state.version is not None and state.version.id in _proposed_ids
    _proposed_ids[version.id] = None
    puts = encode_version(version_key, version, state.part_keys if is_own else None)
    puts |= build_index_entries(version, bool(get_part_keys(puts[version_key])), state).puts
    puts[get_array_key(state.name)] = encode_record(ArrayPointer(version.id))
    return _build_supersede(state, version.shards) | Transaction({version_key: ABSENT}, puts)


def build_drop(state: ArrayState) -> Transaction:
    return _build_supersede(state, ()) | Transaction(deletes=[get_array_key(state.name)])


def build_compare_state(state: ArrayState) -> Transaction:
    expected = {get_array_key(state.name): state.pointer_revision}
    if state.version is not None:
        # A successor shares objects with the record that its writer read. After a relocation
        # those objects may have been collected, so the record must be unchanged too.
        expected[get_version_key(state.name, state.version.id)] = state.version_revision
    return Transaction(expected)


def _build_supersede(state: ArrayState, shards: Sequence[Shard]) -> Transaction:
    transaction = build_compare_state(state)
    if state.version is None:
        return transaction
    previous = state.version.shards
    loses_rows = sum(s.row_count for s in shards) < sum(s.row_count for s in previous)
    if loses_rows or {s.manifest_id for s in shards if s.row_count}.isdisjoint(
        s.manifest_id for s in previous
    ):
        transaction |= ANNOUNCE_GARBAGE
    return transaction | build_mark_retired(state.name, state.version.id)


def build_mark_retired(array: str, version_id: str) -> Transaction:
    marker = encode_record(Retirement(array, version_id))
    return Transaction(puts={get_retired_key(array, version_id): marker})


def build_relocate(version: Version, revision: int) -> Transaction:
    """Replace the record at `revision` by `version`, which holds the same rows."""
    key = get_version_key(version.array, version.id)
    puts = encode_version(key, version, None)
    entries = build_index_entries(version, bool(get_part_keys(puts[key])), None)
    return Transaction({key: revision}, puts) | entries


def build_open_intent(intent_id: str, array: str, ttl: float | None) -> Transaction:
    """Register a writer. `intent_id` must be new: an aborted intent's blocks may be freed."""
    return Transaction(puts={get_intent_key(intent_id): encode_record(Intent(array, ttl))})


def build_close_intent(intent_id: str, revision: int | None = None) -> Transaction:
    """Delete the intent. A commit passes `revision`, so that it fails after an abort."""
    key = get_intent_key(intent_id)
    return Transaction({} if revision is None else {key: revision}, deletes=[key])
