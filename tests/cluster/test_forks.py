"""The names and records of forks, and the evidence of two histories that release 0.5.0 left."""

import pyarrow as pa
import pytest

from shardwire.arrays import records
from shardwire.arrays.version_records import PART_PREFIX
from shardwire.catalog import Entry, encode_record
from shardwire.catalog.checkpoint import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.limits import MAX_NAME_LENGTH, validate_name
from shardwire.management.recovery.legacy_histories import find_shared_revision
from shardwire.model.metadata import generate_id
from tests.cluster.catalog_histories import requires_etcd, start_cluster

SHARED_REVISION = 10
MARKER = Entry("history-markers/1", encode_record(SHARED_REVISION), SHARED_REVISION + 1)


@pytest.mark.parametrize("name", ["events", "events@fork-1", "x" * MAX_NAME_LENGTH])
def test_fork_name_is_valid_and_has_the_same_base_name(name):
    fork_name = records.build_fork_name(name, generate_id())

    validate_name("array", fork_name)
    assert records.get_base_name(fork_name) == records.get_base_name(name)
    assert records.get_base_name(name) != records.get_base_name("x" * (MAX_NAME_LENGTH - 1))


@requires_etcd
def test_fork_has_its_own_record_and_parts():
    """A large schema is stored in parts, which the recovered catalog lacks too."""
    expected = pa.table({f"column_{generate_id()}": [index] for index in range(300)})
    with start_cluster(2) as cluster:
        cluster.kill_and_report(1)
        cluster.connect(0).write("events", expected, replicas=1)
        cluster.kill_nodes(0)
        cluster.erase_etcd()
        cluster.start_nodes(1)
        client = cluster.connect(1)
        assert client.recover_catalog(force=True).arrays == []
        assert not cluster.read_values(PART_PREFIX)

        cluster.start_nodes(0)
        cluster.wait_for_comparison(0)

        [fork] = client.list_arrays()
        assert fork.startswith("events@fork-")
        assert cluster.read_values(PART_PREFIX)
        assert client.read(fork).read_all().equals(expected)


def build_commit(puts):
    return Proposal(generate_id(), SHARED_REVISION, puts, [], MARKER.revision)


@pytest.mark.parametrize("has_silent_nodes", [False, True])
@pytest.mark.parametrize(
    ("checkpoint", "commits", "expected"),
    [
        (CatalogCheckpoint(SHARED_REVISION), [], None),
        (CatalogCheckpoint(50, (MARKER,)), [], None),
        (CatalogCheckpoint(MARKER.revision), [], SHARED_REVISION),
        (CatalogCheckpoint(), [build_commit({"key": b""})], SHARED_REVISION),
    ],
    ids=["earlier_checkpoint", "marked_checkpoint", "unmarked_checkpoint", "unmarked_commit"],
)
def test_only_another_history_lacks_a_marker(checkpoint, commits, expected, has_silent_nodes):
    commits = [build_commit({MARKER.key: MARKER.value}), *commits]

    proven, possible = find_shared_revision([checkpoint], commits, 0, has_silent_nodes)

    assert (proven, possible) == (expected, SHARED_REVISION if has_silent_nodes else None)
