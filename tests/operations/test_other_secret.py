"""A node that missed a change of the cluster secret."""

import hmac
import time
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pytest
from msgspec.structs import replace

from shardwire import DataUnavailableError, LocalPlatform
from tests.support.cases import with_control
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    requires_etcd,
    requires_root,
    wait_until,
)
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_node_with_other_secret_does_not_disable_cluster(create_cluster, has_trigger):
    """UO6 (O2, O11, A9): the status is healthy, but reads and writes fail through every node."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect_to_node(0, timeout=20) as client:
        client.write("events", expected)
        for node in range(3):
            cluster.stop_node(node)
        for node in range(2 if has_trigger else 3):
            (cluster.get_node_directory(node) / "cluster.secret").write_text("ab" * 32)
        cluster.start_nodes(0, 1)
        command = [cluster.executable, "node", "node.toml"]
        cluster.start_process(2, command, cluster.get_node_directory(2))
        time.sleep(10)

        assert_rows_equal(client, "events", expected)
        client.write("copy", expected)


@with_control
def test_running_nodes_with_minority_secret_are_evicted(create_cluster, has_trigger):
    """BO2 (U4): each of two such nodes is a witness that finds the other one healthy."""

    def list_live_nodes():
        return [node.node for node in client.get_status().nodes if node.is_alive]

    cluster, expected = create_cluster(5), generate_random_table(1)
    changed_nodes = [*range(3 if has_trigger else 4)]
    with cluster.connect_to_node(0, timeout=20) as client:
        # Otherwise, during a slow restart, repair can move every copy to the evicted nodes.
        client.write("events", expected, replicas=5)
        for node in changed_nodes:
            cluster.kill_process(node)
            (cluster.get_node_directory(node) / "cluster.secret").write_text("ab" * 32)
        cluster.start_nodes(*changed_nodes)

        assert wait_until(lambda: list_live_nodes() == changed_nodes, 30), list_live_nodes()
        assert_rows_equal(client, "events", expected)
        client.write("copy", expected)


@with_control
def test_write_that_needs_excluded_node_fails_as_unavailable(create_cluster, has_trigger):
    """BO5: the node's data port still answers, and refuses the ticket."""
    cluster = create_cluster(2)
    with cluster.connect_to_node(0, timeout=5) as client:
        cluster.stop_node(1)
        assert wait_until(lambda: not client.get_status().nodes[1].is_alive, 30)
        if has_trigger:
            (cluster.get_node_directory(1) / "cluster.secret").write_text("ab" * 32)
            cluster.start_nodes(1)

        with pytest.raises(DataUnavailableError):
            client.write("events", {"x": [1]})


def change_secret(nodes):
    path = Path(nodes[0].config.state_directory).with_name("new.secret")
    path.write_text("ab" * 32)
    path.chmod(0o600)
    for node in nodes:
        node.kill()
        credentials = replace(node.config.credentials, secret_file=str(path))
        node.config = replace(node.config, credentials=credentials)
    for node in nodes:
        node.start(wait=False)


def sample_live_nodes(client, seconds):
    samples, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(DataUnavailableError):
            samples.append({node.node for node in client.get_status().nodes if node.is_alive})
        time.sleep(0.2)
    assert samples
    return samples


@requires_root
def test_refused_nodes_report_no_member():
    """DO2 (U4): two nodes with a wrong secret reach only one of the other three."""
    with LocalPlatform(
        {"lab": 5}, catalog="etcd", link_mbit=10_000, poll_interval_scale=1
    ) as platform:
        nodes, client = platform.list_nodes("lab"), platform.connect("lab", timeout=5)
        hosts = [node.host.index for node in nodes]
        platform.network.cut(hosts[3:], hosts[1:3])
        change_secret(nodes[3:])

        assert all(0 in sample for sample in sample_live_nodes(client, 14))


def test_old_secret_stays_out_when_nodes_with_the_new_one_fail():
    """DO3: the two evicted nodes then outnumber the one that serves."""
    with LocalPlatform({"lab": 5}, catalog="etcd", poll_interval_scale=1) as platform:
        nodes, client = platform.list_nodes("lab"), platform.connect("lab", timeout=30)
        change_secret(nodes[:3])
        # The client may move to another node, whose view must not predate the evictions.
        assert wait_until(lambda: all(s == {0, 1, 2} for s in sample_live_nodes(client, 3)), 60)
        nodes[1].kill()
        nodes[2].kill()

        assert [sample for sample in sample_live_nodes(client, 14) if sample & {3, 4}] == []


def test_forced_recovery_overrules_dead_members(create_cluster):
    """EO1: two dead members and one with the old secret outvote two with the new one."""

    def list_live_nodes():
        return [node.node for node in client.get_status().nodes if node.is_alive]

    cluster, expected = create_cluster(5), generate_random_table(1)
    with cluster.connect_to_node(0, timeout=20) as client:
        client.write("events", expected, replicas=5)
        cluster.power_off_nodes(3, 4)
        assert wait_until(lambda: list_live_nodes() == [0, 1, 2], 30)
        for node in (0, 1):
            cluster.stop_node(node)
            (cluster.get_node_directory(node) / "cluster.secret").write_text("ab" * 32)
        cluster.start_nodes(0, 1)

        client.recover_catalog(force=True)

        assert wait_until(lambda: not capture_error(client.get_status), 30)
        assert wait_until(lambda: list_live_nodes() == [0, 1], 30)
        assert_rows_equal(client, "events", expected)


def replace_secret(cluster, node, has_lower_id):
    def compute_id(secret):
        return hmac.digest(secret.strip().encode(), b"id", "sha256")

    path = cluster.get_node_directory(node) / "cluster.secret"
    old_id, secrets = compute_id(path.read_text()), (f"{i:064}" for i in range(10**6))
    path.write_text(next(s for s in secrets if (compute_id(s) < old_id) == has_lower_id))


@with_control
def test_secret_changes_while_one_of_two_nodes_stays_off(create_cluster, has_trigger):
    """WO6 (security#limitations): the order of two random IDs decides whether the node serves."""
    cluster, expected = create_cluster(2), pa.table({"x": [1]})
    with cluster.connect_to_node(0, timeout=45) as client:
        client.write("events", expected)
        cluster.stop_node(0)
        time.sleep(4)
        cluster.stop_node(1)
        replace_secret(cluster, 0, has_lower_id=has_trigger)
        command = [cluster.executable, "node", "node.toml"]
        cluster.start_process(0, command, cluster.get_node_directory(0))
        # Node 1 was the last live node.
        assert client.recover_catalog(force=True).missing_nodes == [1]

        assert_rows_equal(client, "events", expected)


@with_control
def test_node_with_previous_secret_stays_out_in_a_tie(create_cluster, has_trigger):
    """BO1 (U4): if its secret has the greater ID, the returning node evicts the serving one."""
    cluster, expected = create_cluster(2), pa.table({"x": [1]})
    with cluster.connect_to_node(0, timeout=45) as client:
        cluster.stop_node(0)
        time.sleep(4)
        cluster.stop_node(1)
        replace_secret(cluster, 0, has_lower_id=has_trigger)
        cluster.start_nodes(0)
        # Node 1 was the last live node.
        assert client.recover_catalog(force=True).missing_nodes == [1]
        client.write("events", expected, replicas=1)
        assert wait_until(lambda: not client.get_status().nodes[1].is_alive, 30)

        cluster.start_nodes(1)
        time.sleep(3)

        assert [node.is_alive for node in client.get_status().nodes] == [True, False]
        assert_rows_equal(client, "events", expected)
