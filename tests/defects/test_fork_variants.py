"""Variants of WR1 to WR3. Each `control` case omits the trigger."""

import shutil
import time

import pytest

import shardwire
from tests.defects import test_operator_procedures
from tests.defects.support import capture_error, requires_etcd, wait_until
from tests.defects.test_operator_procedures import with_control
from tests.defects.test_operator_tools import run_command
from tests.defects.test_recovery_limits import copy_etcd_data, restore_etcd_data

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


def wait_for_log_truncation(cluster, *nodes):
    paths = [
        path
        for node in nodes
        for path in cluster.get_node_directory(node).glob("state/catalog-*/*.log")
    ]
    assert wait_until(lambda: not any(path.exists() for path in paths), 150)


@with_control
def test_recovery_keeps_second_history_after_log_truncation(create_cluster, has_trigger):
    """XO1 (O16): only a checkpoint with a lower revision has the second history."""
    cluster = create_cluster(2)
    cluster.stop_node(1)
    copy_etcd_data(cluster)
    with cluster.connect() as client:
        client.write("first", {"id": [1]}, replicas=1)
        for _ in range(100):
            client.write("first", {"id": [1]}, mode="append")
    cluster.wait_for_checkpoint()
    cluster.stop_node(0)
    cluster.kill_process("etcd")
    restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect() as client:
        client.write("second", {"id": [2]}, replicas=1)
    if has_trigger:
        wait_for_log_truncation(cluster, 1)
    cluster.start_nodes(0)
    time.sleep(3)

    with cluster.connect_to_node(0, timeout=20) as client:
        try:
            client.recover_catalog()
        except shardwire.DataUnavailableError:
            client.recover_catalog(force=True)
        assert client.list_arrays() == ["first", "second"]


@with_control
def test_replacement_on_host_of_removed_node_keeps_catalog(create_cluster, has_trigger):
    """XO2 (O2): node 3's last commit is compared with the writer slots of node 1."""
    cluster = create_cluster(4)
    with cluster.connect_to_node(3) as client:
        client.write("events", {"id": [1]})
        client.drain_node(3)
        time.sleep(8)  # Node 1 commits the result of its first store check.
        client.create_user("alice")
    cluster.remove_drained_node(3)
    cluster.power_off_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1) / "state")
    run_command("add-node", cluster.directory, cluster.get_host(3), "--replace", 1)
    if has_trigger:
        (cluster.get_node_directory(3) / "state").rename(cluster.get_node_directory(1) / "state")
    cluster.start_nodes(1)
    time.sleep(3)

    with cluster.connect_to_node(0, timeout=10) as client:
        assert capture_error(client.list_arrays) is None


@with_control
@pytest.mark.parametrize(
    "has_silent_node",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="XO4: a silent node may have a lower marker",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_merge_of_histories_keeps_drop(create_cluster, has_silent_node, has_trigger):
    """XO4 (O16): a checkpoint cannot show that only its history has dropped an array."""
    cluster = create_cluster(2 + has_silent_node)
    with cluster.connect() as client:
        if has_silent_node:
            cluster.stop_node(2)
            assert wait_until(lambda: not client.get_status().nodes[2].is_alive, 30)
        client.write("dropped", {"id": [1]})
    cluster.stop_node(1)
    copy_etcd_data(cluster)
    with cluster.connect() as client:
        client.drop("dropped")
    cluster.wait_for_checkpoint()
    cluster.stop_node(0)
    if has_trigger:
        # The node itself truncates its log only after up to a minute.
        for path in cluster.get_node_directory(0).glob("state/catalog-*/*.log"):
            path.unlink()
    cluster.kill_process("etcd")
    restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect() as client:
        for _ in range(60):
            client.write("second", {"id": [2]}, replicas=1, mode="replace")
    cluster.wait_for_checkpoint()
    cluster.start_nodes(0)
    time.sleep(3)

    with cluster.connect_to_node(0, timeout=20) as client:
        client.recover_catalog(force=True)
        assert client.list_arrays() == ["second"]


def has_saved_key(cluster, node, file_pattern, key):
    paths = cluster.get_node_directory(node).glob(f"state/catalog-*/{file_pattern}")
    return any(key.encode() in path.read_bytes() for path in paths)


def test_stale_checkpoint_does_not_revive_dropped_array(create_cluster):
    """DF2 (O16): node 2's checkpoint has a version whose retirement is in no log."""
    cluster = create_cluster(3)

    def is_checkpointed(node):
        return has_saved_key(cluster, node, "checkpoint", "arrays/dropped")

    cluster.stop_node(1)
    copy_etcd_data(cluster)
    with cluster.connect_to_node(0) as client:
        client.write("dropped", {"id": [1]})
        assert wait_until(lambda: is_checkpointed(0) and is_checkpointed(2), 60)
        cluster.stop_node(2)
        client.write("dropped", {"id": [2]}, mode="replace", replicas=1)
        client.drop("dropped")
    assert wait_until(lambda: not is_checkpointed(0), 60)
    cluster.stop_node(0)
    # The node itself truncates its log only after up to a minute.
    for path in cluster.get_node_directory(0).glob("state/catalog-*/*.log"):
        path.unlink()
    cluster.kill_process("etcd")
    restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect_to_node(1, timeout=20) as client:
        client.recover_catalog(force=True)
        client.write("second", {"id": [3]}, replicas=1)
    cluster.start_nodes(0, 2)

    with cluster.connect_to_node(0, timeout=20) as client:
        report = client.recover_catalog(force=True)
        assert set(client.list_arrays()) - report.forked_arrays.keys() == {"second"}


def test_second_recovery_replaces_coverage_of_returned_node(create_cluster):
    """DF3: node 2 returns from one forced recovery, and misses another before a checkpoint."""
    cluster = create_cluster(3)

    def recover_without_node(client):
        for key in ("etcd", 2):
            cluster.kill_process(key)
        shutil.rmtree(cluster.directory / "etcd-0" / "data")
        cluster.start_etcd()
        client.recover_catalog(force=True)

    with cluster.connect_to_node(0, timeout=20) as client:
        recover_without_node(client)
        cluster.start_nodes(2)
        assert wait_until(lambda: has_saved_key(cluster, 2, "*.log", "recovery-coverage/2"), 20)
        # The commit does not wait for its copies. Without them, the last assertion fails.
        wait_until(lambda: has_saved_key(cluster, 0, "*.log", "recovery-coverage/2"), 2)
        client.write("dropped", {"id": [1]})
        recover_without_node(client)
        client.drop("dropped")
        cluster.start_nodes(2)
        assert not wait_until(client.list_arrays, 3), client.list_arrays()


def test_second_returning_node_does_not_publish_dropped_fork(create_cluster):
    """DF4: nodes 0 and 2 both have a commit that the recovery missed."""
    cluster = create_cluster(3)
    cluster.stop_node(1)
    with cluster.connect_to_node(0) as client:
        client.write("events", {"id": [1]})
    for key in ("etcd", 0, 2):
        cluster.kill_process(key)
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    cluster.start_etcd()
    cluster.start_nodes(1)

    with cluster.connect_to_node(1, timeout=20) as client:
        assert client.recover_catalog(force=True).arrays == []
        cluster.start_nodes(0)
        assert wait_until(client.list_arrays, 20)
        client.drop(*client.list_arrays())
        cluster.start_nodes(2)
        assert not wait_until(client.list_arrays, 3), client.list_arrays()


@pytest.mark.xfail(reason="FS3: a stale node serves the copy", raises=AssertionError, strict=True)
@with_control
def test_array_keeps_appends_of_both_histories(create_cluster, has_trigger):
    """FS3 (A1, O16): each node acknowledges an append while the other is down."""
    cluster = create_cluster(2)
    cluster.stop_node(1)
    with cluster.connect() as client:
        client.write("events", {"id": [0]}, replicas=1)
        client.delete("events", where="id = 0")
    copy_etcd_data(cluster)
    with cluster.connect() as client:
        client.write("events", {"id": [1]}, mode="append")
    for key in ("etcd", 0):
        cluster.kill_process(key)
    if has_trigger:
        restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect(timeout=10) as client:
        error = capture_error(lambda: client.write("events", {"id": [2]}, mode="append"))
    cluster.start_nodes(0)
    time.sleep(3)

    with cluster.connect_to_node(0, timeout=20) as client:
        if has_trigger:
            client.recover_catalog(force=True)
        assert client.read("events").read_all()["id"].to_pylist() == ([1] if error else [1, 2])


def read_ids(client, name):
    return client.read(name).read_all()["id"].to_pylist()


def test_recovery_keeps_both_versions_of_an_array(create_cluster):
    """FS3 (O16): both histories append to one array, and both create another one."""
    cluster = create_cluster(2)
    cluster.stop_node(1)
    with cluster.connect() as client:
        client.write("events", {"id": [0]}, replicas=1)
    copy_etcd_data(cluster)
    with cluster.connect() as client:
        client.write("events", {"id": [1]}, mode="append")
        client.write("created", {"id": [3]}, replicas=1)
    for key in ("etcd", 0):
        cluster.kill_process(key)
    restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect() as client:
        client.write("events", {"id": [2]}, mode="append")
        client.write("created", {"id": [4]}, replicas=1)
    cluster.start_nodes(0)

    with cluster.connect_to_node(0, timeout=20) as client:
        report = client.recover_catalog(force=True)
        rows = {name: read_ids(client, name) for name in client.list_arrays()}

    assert sorted(rows.values()) == [[0, 1], [0, 2], [3], [4]], rows
    assert sorted(report.forked_arrays.values()) == ["created", "events"]
    assert rows.keys() == {"created", "events", *report.forked_arrays}


def test_recovery_reads_history_of_silent_node_from_etcd(create_cluster):
    """FS3 (O16): only the restored etcd can show the second history."""
    cluster = create_cluster(2)
    cluster.stop_node(1)
    copy_etcd_data(cluster)
    with cluster.connect() as client:
        for _ in range(20):
            client.write("first", {"id": [1]}, replicas=1, mode="replace")
    for key in ("etcd", 0):
        cluster.kill_process(key)
    restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect() as client:
        client.write("second", {"id": [2]}, replicas=1)
    cluster.stop_node(1)
    cluster.start_nodes(0)

    with cluster.connect_to_node(0, timeout=20) as client:
        assert client.recover_catalog(force=True).arrays == ["first", "second"]
        cluster.start_nodes(1)
        assert read_ids(client, "second") == [2]
