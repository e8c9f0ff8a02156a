"""Catalogs that are renamed, announced again or empty."""

import shutil
import signal
import time
from contextlib import suppress

import shardwire
from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import capture_error, generate_random_table, requires_etcd

pytestmark = requires_etcd


def list_arrays_after_recovery(cluster, node):
    time.sleep(3)
    with cluster.connect_to_node(node, timeout=8) as client:
        print("recover:", capture_error(lambda: client.recover_catalog(force=True)))
        return client.list_arrays()


@with_control
def test_sqlite_catalog_survives_temporary_rename(create_cluster, has_trigger):
    """OT8: a node deletes the write-ahead log while the database file has another name."""
    cluster = create_cluster(1, start=False)
    shutil.rmtree(cluster.directory)
    run_command(
        "init", "mother", "-o", cluster.directory, "--memory", "256MB",
        "--store-root", cluster.store_root, "--hosts", cluster.get_host(0), "--port", 30700,
    )  # fmt: skip
    cluster.start_nodes(0)
    with cluster.connect(timeout=8) as client:
        client.write("events", {"id": [1]})
        if has_trigger:
            path = cluster.directory / "catalog.sqlite"
            renamed_path = path.rename(path.with_name("renamed"))
            time.sleep(3)
            renamed_path.rename(path)
        error = capture_error(client.list_arrays)
        if error:
            print("recover:", capture_error(client.recover_catalog))
            print("arrays:", capture_error(client.list_arrays) or client.list_arrays())

        assert error is None


@with_control
def test_announcement_does_not_fence_intact_catalog(create_cluster, has_trigger):
    """FR3: etcd restarts while an announcement is its latest write."""
    cluster = create_cluster(3)
    cluster.power_off_nodes(2)
    time.sleep(12)
    host = cluster.get_host(12 if has_trigger else 2)
    run_command("add-node", cluster.directory, host, "--replace", 2)
    for node in (0, 1):
        cluster.send_signal(node, signal.SIGSTOP)
    cluster.start_nodes(2)
    time.sleep(4)
    cluster.kill_process(2)
    for node in (0, 1):
        cluster.send_signal(node, signal.SIGCONT)
    with cluster.connect_to_node(0, timeout=12) as client:
        client.list_arrays()
        cluster.kill_process("etcd")
        time.sleep(4)
        cluster.start_etcd()
        time.sleep(3)

        assert client.list_arrays() == []


@with_control
def test_replaced_host_does_not_serve_empty_etcd(create_cluster, has_trigger):
    """O16, A1 (JO2): a node without state or blocks starts before the other nodes."""
    cluster = create_cluster(2)
    with cluster.connect() as client:
        client.write("events", {"id": [1]})
    for key in ("etcd", 0):
        cluster.kill_process(key)
    cluster.power_off_nodes(1)
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    if has_trigger:
        shutil.rmtree(cluster.get_node_directory(1) / "state")
        run_command("add-node", cluster.directory, cluster.get_host(1), "--replace", 1)
    cluster.start_etcd()
    cluster.start_nodes(1)

    with cluster.connect(timeout=6) as client, suppress(shardwire.DataUnavailableError):
        assert client.list_arrays() == ["events"]

    cluster.start_nodes(0)
    assert list_arrays_after_recovery(cluster, 0) == ["events"]
    cluster.wait_until_healthy()
    with cluster.connect_to_node(1) as client:
        assert client.read("events").read_all().to_pydict() == {"id": [1]}


@with_control
def test_stateless_node_on_empty_etcd_keeps_its_blocks(create_cluster, has_trigger):
    """O16, a documented limit: a node without a state directory frees its blocks."""
    cluster, expected = create_cluster(3), generate_random_table(6)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
    time.sleep(7)  # A checkpoint includes the array.
    cluster.kill_process("etcd")
    cluster.stop_node(0)
    if has_trigger:
        shutil.rmtree(cluster.get_node_directory(0) / "state")
    cluster.start_etcd()
    cluster.replace_etcd_with_empty_member()
    cluster.start_nodes(0)
    time.sleep(8)
    with cluster.connect(addresses=[client.profile.addresses[2]], timeout=10) as client:
        client.recover_catalog(force=True)
        time.sleep(4)

        assert client.read("events").read_all().equals(expected)
