"""Merges the arrays of two histories, which arise if nodes write to an old copy of the catalog.

Both histories use the same revision numbers, so the higher revision is not the later version.
Version IDs are random, so a version from after the fork belongs to one history, and that history
has superseded it if any node knows its retirement. Every other such version must be kept, but
only under a fork name if its retirement may have been truncated from the logs.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import permutations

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

    One version keeps the array's name, unless all are stale. Each added name maps to that name.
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
    staleness = _compare_checkpoints(fork)
    drops = _group_drops_by_array(commits)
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
        # A history that dropped a shared version has published none of `last_versions` before.
        drop_revision = max(
            (revision for revision, key in drops.get(name, ()) if key not in shared_ids), default=-1
        )
        stale_ids = {
            version_id
            for _, revision, version_id in last_versions
            if staleness.get((name, version_id), revision < drop_revision)
        }
        changed_ids = {version_id for is_changed, _, version_id in last_versions if is_changed}
        array_key = records.get_array_key(name)
        if array_key in values and _get_version_id(values[array_key]) in stale_ids:
            del values[array_key]
        if fork.is_proven and is_dropped and changed_ids <= stale_ids:
            # A later pointer without a known successor has changed the rows.
            pointer = values.get(array_key)
            if pointer is None or get_original_id(_get_version_id(pointer)) in shared_ids:
                values.pop(array_key, None)
                last_versions = [each for each in last_versions if each[2] in changed_ids]
        version_ids = [version_id for *_, version_id in reversed(last_versions)]
        current_id = next((each for each in version_ids if each not in stale_ids), None)
        for version_id in version_ids:
            record, array = known_values[records.get_version_key(name, version_id)], name
            if version_id != current_id:
                array = records.build_fork_name(name, version_id)
                record, forked_arrays[array] = rename_version_record(record, array), name
            values[records.get_array_key(array)] = encode_record(records.ArrayPointer(version_id))
            values[records.get_version_key(array, version_id)] = record
            with suppress(CorruptDataError):
                part_keys = known_values.keys() & (get_part_keys(record) or ())
                values.update((key, known_values[key]) for key in part_keys)
    return replace(replay, values=values), forked_arrays


def _get_version_id(pointer: bytes) -> str:
    return decode_record(pointer, records.ArrayPointer).version_id


def _compare_checkpoints(fork: Fork) -> dict[tuple[str, str], bool]:
    """Return whether a later checkpoint of its own history lacks each checkpointed version.

    The keys are array names and version IDs. Two checkpoints have one history up to the lowest
    value of a marker that only one of them has.
    """
    if not fork.is_proven:
        return {}
    summaries = []
    for checkpoint in fork.checkpoints:
        entries = [entry for entry in checkpoint.entries if entry.revision > fork.revision]
        markers = {(each.key, each.value) for each in entries if each.key.startswith(MARKER_PREFIX)}
        versions = {
            (
                each.key.removeprefix(records.ARRAY_PREFIX),
                _get_version_id(each.value),
            ): each.revision
            for each in entries
            if each.key.startswith(records.ARRAY_PREFIX)
        }
        summaries.append((checkpoint.revision, markers, versions))
    staleness = {key: False for *_, versions in summaries for key in versions}
    for earlier, later in permutations(summaries, 2):
        revision, markers, versions = earlier
        later_revision, later_markers, later_versions = later
        if revision < later_revision:
            limits = (decode_record(value, int) for _, value in markers ^ later_markers)
            shared_revision = min(limits, default=revision)
            for key in versions.keys() - later_versions.keys():
                staleness[key] |= versions[key] <= shared_revision
    return staleness


def _group_drops_by_array(commits: Iterable[Proposal]) -> Mapping[str, list[tuple[int, str]]]:
    """Return the revision and the original version ID of each logged drop."""
    drops = defaultdict(list)
    for commit in commits:
        for key in commit.puts:
            if commit.revision and key.startswith(records.RETIRED_PREFIX):
                _, name, version_id = key.split("/", 2)
                if records.get_array_key(name) in commit.deletes:
                    drops[name].append((commit.revision, get_original_id(version_id)))
    return drops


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
