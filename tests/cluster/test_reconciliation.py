"""Array records after a recovery with gaps in the commit logs."""

import pytest

from shardwire.arrays.records import ArrayPointer
from shardwire.catalog import encode_record
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.restore import Replay, replay_proposals
from shardwire.management.recovery.reconciliation import reconcile_arrays

POINTER = {"arrays/events": encode_record(ArrayPointer("v3"))}


def test_version_whose_retirement_is_missing_is_retired():
    replay = Replay(POINTER | {"versions/events/v1": b"", "versions/events/v3": b""}, set())

    values, report = reconcile_arrays(replay, missing_nodes=[1])

    assert values.keys() - replay.values.keys() == {"retired/events/v1"}
    assert report.arrays == report.unverified_arrays == ["events"]


def test_array_whose_version_was_deleted_is_reported_and_not_restored():
    values, report = reconcile_arrays(Replay(POINTER, set()), missing_nodes=[])

    assert (values, report.arrays, report.unverified_arrays) == ({}, [], ["events"])


def test_transaction_with_an_unknown_outcome_marks_only_its_array():
    replay = Replay(POINTER | {"versions/events/v3": b""}, {"arrays/other", "pins/1"})

    _, report = reconcile_arrays(replay, missing_nodes=[])

    assert (report.arrays, report.unverified_arrays) == (["events"], ["other"])


def build_publication(version_id):
    pointer = encode_record(ArrayPointer(version_id))
    return {"arrays/events": pointer, f"versions/events/{version_id}": b""}


@pytest.mark.parametrize(
    ("unknown", "expected_names"),
    [
        (Proposal("superseded write", 1, build_publication("v2"), []), []),
        (Proposal("removal of a retired version", 5, {}, ["versions/events/v1"]), []),
        (Proposal("later write", 5, build_publication("v4"), []), ["events"]),
        (Proposal("relocation", 5, {"versions/events/v3": b"moved"}, []), ["events"]),
    ],
)
def test_unknown_outcome_counts_only_if_it_can_change_the_current_version(unknown, expected_names):
    commits = [
        Proposal("first", 0, build_publication("v1"), [], revision=1),
        Proposal("last", 1, build_publication("v3"), [], revision=5),
    ]

    _, report = reconcile_arrays(replay_proposals(CatalogCheckpoint(), [*commits, unknown]), [])

    assert report.unverified_arrays == expected_names


CREATION = Proposal("creation", 0, build_publication("v1"), [], revision=1)
EXPIRY = Proposal("expiry", 2, {}, ["versions/events/v1", "retired/events/v1"], revision=3)


def test_array_returns_to_its_last_known_version_if_no_log_has_the_successor():
    values, report = reconcile_arrays(
        replay_proposals(CatalogCheckpoint(), [CREATION, EXPIRY]), [1]
    )

    assert values == build_publication("v1")
    assert report.arrays == report.unverified_arrays == ["events"]


def test_unknown_outcome_is_applied_if_a_later_commit_depends_on_it():
    append = Proposal("append", 1, build_publication("v2") | {"retired/events/v1": b""}, [])
    replay = replay_proposals(CatalogCheckpoint(), [CREATION, append, EXPIRY])

    assert reconcile_arrays(replay, [])[0] == build_publication("v2")


def test_uncertain_records_are_named_unless_they_are_transient():
    expected_keys = ["pins/1", "principals/user/bob", "transfers/nightly"]

    _, report = reconcile_arrays(Replay({}, {*expected_keys, "intents/1", "leases/0"}), [])

    assert report.unverified_records == expected_keys


def test_record_of_an_unknown_kind_is_restored_and_its_unknown_outcome_reported():
    proposals = [
        Proposal("known", 0, {"new-kind/first": b"value"}, [], revision=1),
        Proposal("unknown", 1, {"new-kind/second": b"", "leases/0": b""}, []),
    ]

    values, report = reconcile_arrays(replay_proposals(CatalogCheckpoint(), proposals), [])

    assert values == {"new-kind/first": b"value"}
    assert report.unverified_records == ["new-kind/second"]
