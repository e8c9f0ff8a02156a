"""Merges the arrays of two histories, which arise if nodes write to an old copy of the catalog.

Both histories use the same revision numbers, so the higher revision is not the later version.
Version IDs are random, so a version from after the fork belongs to one history, and that history
has superseded it if any node knows its retirement. Every other such version must be kept.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays import records
from shardwire.arrays.version_records import get_part_keys, rename_version_record
from shardwire.catalog import decode_record, encode_record
from shardwire.catalog.catalog import MARKER_PREFIX
from shardwire.catalog.checkpoint import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.identity import get_revision_offset
from shardwire.catalog.restore import Replay
from shardwire.errors import CorruptDataError
from shardwire.model import get_original_id


class Fork(Struct, frozen=True):
    # The last revision that both histories share, or an estimate.
    revision: int
    # Whether `revision` is certainly not too high.
    is_proven: bool
    # Each has every array pointer, and at least the entries after `revision`.
    checkpoints: Sequence[CatalogCheckpoint]


def select_markers(checkpoint: CatalogCheckpoint) -> CatalogCheckpoint:
    entries = (entry for entry in checkpoint.entries if entry.key.startswith(MARKER_PREFIX))
    return CatalogCheckpoint(checkpoint.revision, tuple(entries))


def find_marked_fork(
    checkpoints: Sequence[CatalogCheckpoint], commits: Sequence[Proposal], revision_offset: int
) -> int | None:
    """Return the lowest revision that is stored in a history marker which another history lacks."""
    markers = {
        (key, value, revision)
        for key, value, revision in _iterate_puts(checkpoints, commits, revision_offset)
        if key.startswith(MARKER_PREFIX)
    }
    listings = [(each.revision, {entry.key for entry in each.entries}) for each in checkpoints]
    commits_by_revision = _group_by_revision(commits)
    revisions = [
        decode_record(value, int)
        for key, value, revision in markers
        if any(covered >= revision and key not in keys for covered, keys in listings)
        or any(key not in commit.puts for commit in commits_by_revision.get(revision, ()))
    ]
    return min((each for each in revisions if each >= revision_offset), default=None)


def has_duplicate_revision(commits: Sequence[Proposal], revision_offset: int) -> bool:
    """Within one history, each revision is one transaction."""
    return any(
        revision > revision_offset and len({commit.id for commit in group}) > 1
        for revision, group in _group_by_revision(commits).items()
    )


def _group_by_revision(commits: Iterable[Proposal]) -> Mapping[int, list[Proposal]]:
    groups = defaultdict(list)
    for commit in commits:
        # A commit without a base_revision stands for one saved record, not for a transaction.
        if commit.revision and commit.base_revision:
            groups[commit.revision].append(commit)
    return groups


def _iterate_puts(
    checkpoints: Iterable[CatalogCheckpoint], commits: Iterable[Proposal], min_revision: int
) -> Iterable[tuple[str, bytes, int]]:
    for checkpoint in checkpoints:
        for entry in checkpoint.entries:
            if entry.revision >= min_revision:
                yield entry.key, entry.value, entry.revision
    for commit in commits:
        if commit.revision and commit.revision >= min_revision:
            yield from ((key, value, commit.revision) for key, value in commit.puts.items())


def merge_arrays(
    replay: Replay, fork: Fork, commits: Sequence[Proposal]
) -> tuple[Replay, dict[str, str]]:
    """Return `replay` with each history's last version of every array, and the added names.

    One version keeps the array's name. Each added name maps to that name.
    """
    offset = get_revision_offset(fork.revision)
    puts = sorted(_iterate_puts(fork.checkpoints, commits, 0), key=lambda put: put[2])
    known_values = {key: value for key, value, _ in puts}
    # A recovery can make a retired version of an earlier epoch current.
    written_keys = {key for key, _, revision in puts if revision >= offset}
    # By array name and version ID.
    publications = defaultdict[str, dict[str, int]](dict)
    for key, value, revision in puts:
        if key.startswith(records.ARRAY_PREFIX) and revision >= offset:
            version_id = decode_record(value, records.ArrayPointer).version_id
            publications[key.removeprefix(records.ARRAY_PREFIX)][version_id] = revision
    absence_revisions = _find_absence_revisions(fork, commits, publications)
    values, forked_arrays = dict(replay.values), {}
    for name, revisions in publications.items():
        shared = {key: revision for key, revision in revisions.items() if revision <= fork.revision}
        is_dropped = bool(shared) and absence_revisions.get(name, -1) >= max(shared.values())
        # Compaction changes no rows, but it frees blocks that the other history's version lists.
        shared_ids = set(map(get_original_id, shared))
        last_versions = sorted(
            (get_original_id(version_id) not in shared_ids, revision, version_id)
            for version_id, revision in revisions.items()
            if revision > fork.revision
            and records.get_retired_key(name, version_id) not in written_keys
            and records.get_version_key(name, version_id) in known_values
        )
        if (
            fork.is_proven
            and is_dropped
            and not any(is_changed for is_changed, *_ in last_versions)
        ):
            # A later pointer without a known successor has changed the rows.
            pointer = values.get(records.get_array_key(name))
            if pointer is None or _get_original_version_id(pointer) in shared_ids:
                values.pop(records.get_array_key(name), None)
                continue
        for index, (_, _, version_id) in enumerate(reversed(last_versions)):
            record, array = known_values[records.get_version_key(name, version_id)], name
            if index:
                array = records.build_fork_name(name, version_id)
                record, forked_arrays[array] = rename_version_record(record, array), name
            values[records.get_array_key(array)] = encode_record(records.ArrayPointer(version_id))
            values[records.get_version_key(array, version_id)] = record
            with suppress(CorruptDataError):
                part_keys = known_values.keys() & (get_part_keys(record) or ())
                values.update((key, known_values[key]) for key in part_keys)
    return replace(replay, values=values), forked_arrays


def _get_original_version_id(pointer: bytes) -> str:
    return get_original_id(decode_record(pointer, records.ArrayPointer).version_id)


def _find_absence_revisions(
    fork: Fork, commits: Iterable[Proposal], names: Collection[str]
) -> dict[str, int]:
    """Return the highest revision at which either history is known to have lacked each array."""
    absences = [
        (commit.revision, key.removeprefix(records.ARRAY_PREFIX))
        for commit in commits
        if commit.revision
        for key in commit.deletes
        if key.startswith(records.ARRAY_PREFIX)
    ]
    for checkpoint in fork.checkpoints:
        keys = {entry.key for entry in checkpoint.entries}
        absences += [
            (checkpoint.revision, name) for name in names if records.get_array_key(name) not in keys
        ]
    return {name: revision for revision, name in sorted(absences)}
