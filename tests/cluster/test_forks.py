"""The names and records of forks, and the evidence of two histories that release 0.5.0 left."""

import time

import pyarrow as pa
import pytest

import shardwire
from shardwire.arrays import records
from shardwire.arrays.version_records import PART_PREFIX
from shardwire.catalog import Entry, encode_record
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.cluster.membership import INCOMPLETE_PREFIX
from shardwire.limits import MAX_NAME_LENGTH, validate_name
from shardwire.management.recovery.legacy_histories import find_shared_revision
from shardwire.model.metadata import generate_id
from tests.cluster.catalog_histories import generate_random_table, requires_etcd, start_cluster
from tests.cluster.test_recovery_proof import try_remove_node
from tests.polling import wait_until
from tests.support.cases import list_cases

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


def recover_without_append(cluster, table, appended):
    """Return a client of nodes 2 and 3, which have missed an append through nodes 0 and 1."""
    cluster.connect(0).write("events", table)
    cluster.wait_for_checkpoint("arrays/events", 2, 3)
    cluster.kill_nodes(2, 3)
    wait_until(lambda: cluster.list_live_nodes() == [0, 1])
    cluster.connect(0).write("events", appended, mode="append")
    cluster.kill_nodes(0, 1)
    cluster.erase_etcd()
    cluster.start_nodes(2, 3)
    client = cluster.connect(2, 3)
    client.recover_catalog(force=True)
    return client


def start_nodes_with_fork(cluster, client):
    cluster.start_nodes(0, 1)
    cluster.wait_for_comparison(0, 1)
    [fork] = [name for name in client.list_arrays() if "@fork-" in name]
    return fork


@requires_etcd
@list_cases(
    "change_array",
    control=lambda client: None,
    drop=lambda client: client.drop("events"),
    replace=lambda client: client.write("events", {"y": [0]}, mode="replace"),
)
def test_fork_keeps_rows_of_array_that_was_dropped_after_recovery(change_array):
    table, appended = generate_random_table(16), pa.table({"x": [1, 2, 3]})
    with start_cluster(4) as cluster:
        client = recover_without_append(cluster, table, appended)
        with pytest.raises(shardwire.InvalidRequestError, match=r"forks of nodes \[0, 1\]"):
            client.drain_node(2, timeout=1)
        change_array(client)
        # Collection frees a replaced version about 4 s after the change.
        time.sleep(10)

        fork = start_nodes_with_fork(cluster, client)

        assert client.describe(fork).lost_ranges == []
        assert client.read(fork).read_all().equals(pa.concat_tables([table, appended]))
        for name in client.list_arrays():
            client.drop(name)
        wait_until(lambda: not any(node.used_bytes for node in client.get_status().nodes))


@requires_etcd
def test_fork_keeps_parts_of_array_that_was_dropped_after_recovery():
    """The append only refers to the part with the schema, which nodes 0 and 1 have not logged."""
    table = pa.table({f"column_{generate_id()}": [index] for index in range(300)})
    with start_cluster(3, preload=["tests.cluster.rare_checkpoints"]) as cluster:
        cluster.connect(2).write("events", table)
        wait_until(lambda: all(cluster.has_saved_key(n, "*.log", PART_PREFIX) for n in range(3)))
        cluster.kill_and_report(2)
        cluster.delete_logs(0)
        cluster.delete_logs(1)
        cluster.connect(0).write("events", table, mode="append")
        cluster.kill_nodes(0, 1)
        cluster.erase_etcd()
        cluster.start_nodes(2)
        client = cluster.connect(2)
        client.recover_catalog(force=True)
        client.drop("events")
        wait_until(lambda: not cluster.read_values(records.VERSION_PREFIX))
        # Parts are scanned every 5 s.
        time.sleep(6)

        fork = start_nodes_with_fork(cluster, client)

        assert client.read(fork).read_all().equals(pa.concat_tables([table, table]))


@requires_etcd
def test_fork_reports_the_rows_of_a_removed_node_as_lost():
    table = generate_random_table(8)
    with start_cluster(3, preload=["tests.cluster.rare_checkpoints"]) as cluster:
        cluster.kill_and_report(2)
        cluster.connect(0).write("events", table, replicas=1)
        cluster.kill_nodes(0, 1)
        cluster.erase_etcd()
        cluster.start_nodes(2)
        client = cluster.connect(2)
        assert client.recover_catalog(force=True).arrays == []
        wait_until(lambda: try_remove_node(client, 1))

        cluster.start_nodes(0)
        cluster.wait_for_comparison(0)

        [fork] = client.list_arrays()
        wait_until(lambda: not cluster.read_values(INCOMPLETE_PREFIX))
        description = client.describe(fork)
        lost_row_count = sum(map(len, description.lost_ranges))
        assert 0 < lost_row_count < table.num_rows
        assert description.unavailable_ranges == []
        assert client.get_status().lost_row_count == lost_row_count
        assert client.delete_lost_rows(fork) == lost_row_count
        assert client.read(fork).read_all().num_rows == table.num_rows - lost_row_count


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
