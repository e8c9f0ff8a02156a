"""Restores that must fit, because the same arrays fitted before a power loss."""

import re
import time

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import (
    assert_rows_equal,
    list_used_bytes,
    with_control,
)
from tests.operations.test_operator_tools import run_command
from tests.support.platforms import capture_error, generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


def add_node(cluster, node, memory_bytes):
    run_command("add-node", cluster.directory, cluster.get_host(node))
    path = cluster.get_node_directory(node) / "node.toml"
    path.write_text(re.sub(r"memory_bytes = \d+", f"{memory_bytes = }", path.read_text()))
    cluster.start_nodes(node)


def assert_restores_after_power_loss(cluster, client, tables):
    nodes = cluster.processes.keys() - {"etcd"}
    cluster.power_off_nodes(*nodes)
    cluster.start_nodes(*nodes)
    for name, expected in tables.items():
        for _ in range(2):
            if not (error := capture_error(lambda n=name: client.restore_backup(n, replace=True))):
                break
            time.sleep(8)  # The nodes free the blocks of the failed attempt.
        assert error is None, f"{name=}, used_bytes={list_used_bytes(client)}: {error}"
        assert_rows_equal(client, name, expected)


@with_control
def test_restore_of_distinct_arrays_uses_added_nodes(create_cluster, has_trigger):
    """UO12 (K1, K8), with arrays that share no blocks."""
    cluster = create_cluster(2, "--memory", "128MB")
    earlier, later = generate_random_table(95, 1), generate_random_table(95, 2)
    with cluster.connect(timeout=20) as client:
        client.write("earlier", earlier)
        if has_trigger:
            client.create_backup("earlier")
        for node in (2, 3):
            add_node(cluster, node, 128_000_000)
        assert wait_until(lambda: max(list_used_bytes(client)) < 55e6, 90)
        if not has_trigger:
            client.create_backup("earlier")
        client.write("later", later)
        client.create_backup("later")

        assert_restores_after_power_loss(cluster, client, {"later": later, "earlier": earlier})


@with_control
def test_restore_uses_node_that_missed_backup(create_cluster, has_trigger):
    """XO3 (K1, K8): a restore insists on the saved holders, although another node has room."""
    cluster = create_cluster(3, "--memory", "128MB")
    earlier, later = generate_random_table(80, 1), generate_random_table(80, 2)
    with cluster.connect(timeout=20) as client:
        if has_trigger:
            cluster.stop_node(2)
            cluster.wait_until_healthy()
        client.write("earlier", earlier)
        client.create_backup("earlier")
        if has_trigger:
            cluster.start_nodes(2)
            wait_until(lambda: max(list_used_bytes(client)) < 60e6, 40)
        client.write("later", later)  # The cluster is now 83% full.
        client.create_backup("later")

        assert_restores_after_power_loss(cluster, client, {"earlier": earlier, "later": later})


@with_control
def test_restore_uses_node_that_joined_before_backup(create_cluster, has_trigger):
    """XO3 (K1, K8): the backup lists the added node, but precedes the rebalancing."""
    cluster = create_cluster(2, "--memory", "128MB")
    earlier, later = generate_random_table(80, 1), generate_random_table(80, 2)
    with cluster.connect(timeout=20) as client:
        client.write("earlier", earlier)
        add_node(cluster, 2, 128_000_000)
        if has_trigger:
            client.create_backup("earlier")
        assert wait_until(lambda: max(list_used_bytes(client)) < 60e6, 90)
        if not has_trigger:
            client.create_backup("earlier")
        client.write("later", later)
        client.create_backup("later")

        assert_restores_after_power_loss(cluster, client, {"earlier": earlier, "later": later})
