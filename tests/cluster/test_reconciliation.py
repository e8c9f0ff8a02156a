"""Array records after a recovery with gaps in the commit logs."""

from shardwire.arrays.records import ArrayPointer
from shardwire.catalog import encode_record
from shardwire.catalog.restore import Replay
from shardwire.management.recovery import reconcile_arrays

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
