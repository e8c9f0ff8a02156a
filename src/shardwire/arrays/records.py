"""Catalog records of arrays, versions and intents: their keys, loaders and transactions.

arrays/NAME          the ID of the array's current version
versions/NAME/ID     a Version; its blocks are kept for as long as this key exists
version-parts/HASH   a schema or a list of shards, which version records share
retired/NAME/ID      marks a version that is deleted once it has no pin
intents/ID           an open writer; its blocks are kept for as long as this key exists
garbage-announced    rewritten to make every node collect soon; only a hint
"""

import hashlib
from collections.abc import Sequence

from cachetools import LRUCache
from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays.version_records import PartKeys, decode_version, encode_version, get_part_keys
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT, KeyRange, get_prefix_stop
from shardwire.errors import CorruptDataError
from shardwire.limits import MAX_NAME_LENGTH
from shardwire.model import Shard, Version

ARRAY_PREFIX = "arrays/"
VERSION_PREFIX = "versions/"
RETIRED_PREFIX = "retired/"
INTENT_PREFIX = "intents/"
GARBAGE_KEY = "garbage-announced"
ANNOUNCE_GARBAGE = Transaction(puts={GARBAGE_KEY: b""})

# How long a retired version stays readable without a pin.
RETIREMENT_GRACE_SECONDS = 2.0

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


async def list_array_names(catalog: Catalog) -> list[str]:
    entries = await catalog.list_prefix(ARRAY_PREFIX, keys_only=True)
    return [entry.key.removeprefix(ARRAY_PREFIX) for entry in entries]


async def list_versions(catalog: Catalog, includes_retired: bool = True) -> list[Version]:
    while True:
        entries = await catalog.list_prefixes([VERSION_PREFIX, RETIRED_PREFIX])
        excluded_keys = set() if includes_retired else {entry.key for entry in entries}
        versions = [
            await decode_version(catalog, entry)
            for entry in entries
            if entry.key.startswith(VERSION_PREFIX)
            and RETIRED_PREFIX + entry.key.removeprefix(VERSION_PREFIX) not in excluded_keys
        ]
        if all(versions):
            return list(filter(None, versions))


def build_publish(state: ArrayState, version: Version) -> Transaction:
    """Make `version` current and retire its predecessor, if the array still has `state`."""
    version_key = get_version_key(version.array, version.id)
    if version.pending_transfer and not version.published_row_counts:
        version = replace(version, published_row_counts=tuple(s.row_count for s in version.shards))
    # Another node's parts are written again, so that recovery does not need that node's log.
    is_own = state.version is not None and state.version.id in _proposed_ids
    _proposed_ids[version.id] = None
    puts = encode_version(version_key, version, state.part_keys if is_own else None)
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
    return Transaction({key: revision}, encode_version(key, version, None))


def build_open_intent(intent_id: str, array: str, ttl: float | None) -> Transaction:
    """Register a writer. `intent_id` must be new: an aborted intent's blocks may be freed."""
    return Transaction(puts={get_intent_key(intent_id): encode_record(Intent(array, ttl))})


def build_close_intent(intent_id: str, revision: int | None = None) -> Transaction:
    """Delete the intent. A commit passes `revision`, so that it fails after an abort."""
    key = get_intent_key(intent_id)
    return Transaction({} if revision is None else {key: revision}, deletes=[key])
