"""Which of a node's versions the records of recoveries leave to be published as forks."""

import pytest

from shardwire.arrays.records import ArrayPointer
from shardwire.catalog import encode_record
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.identity import Identity
from shardwire.catalog.restore import replay_proposals
from shardwire.maintenance.epoch_records import build_record
from shardwire.maintenance.missed_commits import list_missed_versions

NODE = 0
FIRST, SECOND = Identity("cluster", "first"), Identity("cluster", "second", ("first",))
OFFSET = SECOND.revision_offset


def build_commit(revision, name="events"):
    pointer = encode_record(ArrayPointer(f"v{revision}"))
    return Proposal(f"{name} {revision}", revision - 1, {f"arrays/{name}": pointer}, [], revision)


def record_recovery(identity, checkpoint_revision, commits=(), node_revisions=None, shared=None):
    replay = replay_proposals(CatalogCheckpoint(checkpoint_revision), commits)
    return build_record(
        identity, identity, replay, checkpoint_revision, shared, node_revisions or {}
    )


def list_missed_revisions(commits, *records):
    versions = list_missed_versions(NODE, CatalogCheckpoint(), commits, records)
    return [int(version.version_id[1:]) for version in versions]


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        pytest.param(record_recovery(FIRST, 10), [], id="in the checkpoint"),
        pytest.param(record_recovery(FIRST, 9), [10], id="after the checkpoint"),
        pytest.param(record_recovery(FIRST, 9, [build_commit(11)]), [], id="superseded"),
        pytest.param(record_recovery(FIRST, 9, [build_commit(11, "other")]), [10], id="in a gap"),
        pytest.param(record_recovery(FIRST, 9, [], {NODE: 10}), [], id="replayed"),
        pytest.param(record_recovery(FIRST, 12, [], {NODE: 9}), [10], id="made after the answer"),
        pytest.param(record_recovery(FIRST, 12, shared=9), [10], id="in a second history"),
        pytest.param(
            record_recovery(SECOND, 9, [build_commit(OFFSET + 1)]), [10], id="lost first record"
        ),
    ],
)
def test_commit_is_missed_unless_the_recovery_knew_it_or_a_successor(record, expected):
    assert list_missed_revisions([build_commit(10)], record) == expected


def test_each_epoch_is_compared_with_the_record_that_ended_it():
    records = record_recovery(FIRST, 9), record_recovery(SECOND, OFFSET + 5)
    commits = [build_commit(revision) for revision in (10, OFFSET + 4, 2 * OFFSET + 1)]

    assert list_missed_revisions(commits, *records) == [10]


def test_record_of_very_many_changes_does_not_cover_a_gap():
    known = [build_commit(revision, f"array_{revision}") for revision in range(11, 3000)]

    assert list_missed_revisions([build_commit(10)], record_recovery(FIRST, 9, known)) == [10]
