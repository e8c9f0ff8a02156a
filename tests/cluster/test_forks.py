"""Merging two histories that share the revisions up to FORK_REVISION."""

import pytest

from shardwire.arrays import records
from shardwire.arrays.version_records import PART_PREFIX, encode_version
from shardwire.catalog import Entry, decode_record, encode_record
from shardwire.catalog.checkpoint import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.restore import replay_proposals
from shardwire.limits import MAX_NAME_LENGTH, validate_name
from shardwire.management import forks
from shardwire.management.recovery import reconcile_arrays
from shardwire.model import Version, generate_id

FORK_REVISION = 10
MARKER = Entry("history-markers/1", encode_record(FORK_REVISION), FORK_REVISION + 1)


def build_puts(version_id, schema=b""):
    version = Version(array="events", id=version_id, schema=schema, replicas=1, shards=())
    puts = encode_version(records.get_version_key("events", version_id), version, None)
    return puts | {"arrays/events": encode_record(records.ArrayPointer(version_id))}


def build_checkpoint(version_id, revision, schema=b""):
    puts = build_puts(version_id, schema) if version_id else {}
    return CatalogCheckpoint(100, tuple(Entry(key, value, revision) for key, value in puts.items()))


def build_commit(revision, puts, deletes=()):
    return Proposal(generate_id(), revision - 1, puts, list(deletes), revision)


def merge_histories(checkpoints, commits=(), is_proven=True):
    """Return each array's version ID, and the values. The first checkpoint is the base."""
    replay = replay_proposals(checkpoints[0], commits)
    fork = forks.Fork(FORK_REVISION, is_proven, checkpoints)
    values, report = reconcile_arrays(forks.merge_arrays(replay, fork, commits)[0], [])
    return {
        name: decode_record(values[f"arrays/{name}"], records.ArrayPointer).version_id
        for name in report.arrays
    }, values


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (("a", 20), ("b", 30), {"events": "b", "events@fork-a": "a"}),
        (("a", 20), ("b", 20), {"events": "b", "events@fork-a": "a"}),
        (("a", 20), ("shared", 10), {"events": "a"}),
        (("a", 11), (None, 0), {"events": "a"}),
        (("shared", 10), (None, 0), {}),
    ],
    ids=["both_changed", "same_revision", "one_changed", "one_created", "one_dropped"],
)
def test_checkpoints_are_merged_in_either_order(first, second, expected, step):
    checkpoints = [build_checkpoint(*first), build_checkpoint(*second)][::step]

    assert merge_histories(checkpoints)[0] == expected


def test_estimated_fork_revision_deletes_no_array():
    checkpoints = [build_checkpoint("a", FORK_REVISION), build_checkpoint(None, 0)]

    assert merge_histories(checkpoints, is_proven=False)[0] == {"events": "a"}


@pytest.mark.parametrize(
    ("other_id", "expected"),
    [("a", {"events": "a", "events@fork-shared+1": "shared+1"}), (None, {})],
)
def test_compaction_overrides_no_change(other_id, expected):
    checkpoints = [build_checkpoint("shared+1", 30), build_checkpoint(other_id, 20)]

    assert merge_histories(checkpoints, [build_commit(5, build_puts("shared"))])[0] == expected


def test_superseded_version_gets_no_name():
    commit = build_commit(21, build_puts("b") | records.build_mark_retired("events", "a").puts)

    assert merge_histories([build_checkpoint("a", 20)], [commit])[0] == {"events": "b"}


def build_drop(revision, version_id):
    puts = records.build_mark_retired("events", version_id).puts
    return build_commit(revision, puts, ["arrays/events"])


def build_history_checkpoint(checkpoint_revision, version_id=None, revision=0, markers=()):
    entries = build_checkpoint(version_id, revision).entries
    return CatalogCheckpoint(checkpoint_revision, (*entries, *markers))


@pytest.mark.parametrize("base_index", range(3))
@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize(
    ("later", "other", "commits", "expected"),
    [
        ((), (), [], {}),
        (("b", 40), (), [build_drop(60, "b")], {}),
        ((), ("shared", 5), [], {}),
        ((), ("c", 15), [], {"events": "c"}),
        (("b", 40), (), [], {"events": "b"}),
    ],
    ids=["truncated_drop", "logged_drop", "shared_array", "other_changed", "replaced"],
)
def test_version_of_stale_checkpoint_gets_fork_name(
    later, other, commits, expected, is_marked, base_index
):
    """DF2: the retirement of version `a` is in no log."""
    markers, other_markers = ([MARKER], []) if is_marked else ([], [MARKER])
    restart_marker = Entry("history-markers/2", encode_record(35), 36)
    checkpoints = [
        build_history_checkpoint(30, "a", 20, markers),
        build_history_checkpoint(50, *later, markers=[*markers, restart_marker]),
        build_history_checkpoint(70, *other, markers=other_markers),
    ]
    checkpoints.insert(0, checkpoints.pop(base_index))

    assert merge_histories(checkpoints, commits)[0] == expected | {"events@fork-a": "a"}


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("commits", [[], [build_drop(40, "shared")], [build_drop(40, "b")]])
def test_absence_in_other_history_keeps_array_name(commits, is_marked):
    markers, other_markers = ([MARKER], []) if is_marked else ([], [MARKER])
    checkpoints = [
        build_history_checkpoint(50, markers=other_markers),
        build_history_checkpoint(30, "a", 20, markers),
    ]

    assert merge_histories(checkpoints, commits)[0] == {"events": "a"}


@pytest.mark.parametrize(
    ("drop", "expected_name"),
    [((40, "b"), "events@fork-a"), ((15, "b"), "events"), ((40, "shared"), "events")],
)
def test_logged_version_before_ambiguous_drop_gets_fork_name(drop, expected_name):
    commits = [build_commit(20, build_puts("a")), build_drop(*drop)]

    assert merge_histories([build_checkpoint("shared", 5)], commits)[0] == {expected_name: "a"}


def test_fork_has_its_own_record_and_parts():
    checkpoints = [build_checkpoint("b", 30), build_checkpoint("a", 20, schema=bytes(4096))]

    version_ids, values = merge_histories(checkpoints)

    assert version_ids == {"events": "b", "events@fork-a": "a"}
    assert b"events@fork-a" in values["versions/events@fork-a/a"]
    assert sum(key.startswith(PART_PREFIX) for key in values) == 2


@pytest.mark.parametrize(
    ("checkpoint", "commits", "expected"),
    [
        (CatalogCheckpoint(FORK_REVISION), [], None),
        (CatalogCheckpoint(50, (MARKER,)), [], None),
        (CatalogCheckpoint(), [Proposal("user", 0, {"key": b""}, [], MARKER.revision)], None),
        (CatalogCheckpoint(MARKER.revision), [], FORK_REVISION),
        (CatalogCheckpoint(), [build_commit(MARKER.revision, {"key": b""})], FORK_REVISION),
    ],
)
def test_only_another_history_lacks_a_marker(checkpoint, commits, expected):
    commits = [build_commit(MARKER.revision, {MARKER.key: MARKER.value}), *commits]

    assert forks.find_marked_fork([checkpoint], commits, 0) == expected


@pytest.mark.parametrize("name", ["events", "events@fork-1", "x" * MAX_NAME_LENGTH])
def test_fork_name_is_valid_and_has_the_same_base_name(name):
    fork_name = records.build_fork_name(name, generate_id())

    validate_name("array", fork_name)
    assert records.get_base_name(fork_name) == records.get_base_name(name)
    assert records.get_base_name(name) != records.get_base_name("x" * (MAX_NAME_LENGTH - 1))
