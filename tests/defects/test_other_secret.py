"""A node that missed a change of the cluster secret."""

import time

import pytest

from shardwire import DataUnavailableError, PermissionDeniedError
from tests.defects import test_operator_procedures
from tests.defects.support import generate_random_table, requires_etcd, wait_until
from tests.defects.test_operator_procedures import assert_rows_equal, with_control

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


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
        client.write("events", expected, replicas=3)
        for node in changed_nodes:
            cluster.kill_process(node)
            (cluster.get_node_directory(node) / "cluster.secret").write_text("ab" * 32)
        cluster.start_nodes(*changed_nodes)

        assert wait_until(lambda: list_live_nodes() == changed_nodes, 30), list_live_nodes()
        assert_rows_equal(client, "events", expected)
        client.write("copy", expected)


@with_control
@pytest.mark.xfail(
    strict=False, raises=PermissionDeniedError, reason="BO5: a write reaches an excluded node"
)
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
