"""Restores that must fit, because the same arrays fitted before a power loss."""

import re
import time

import pytest

from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    list_used_bytes,
    requires_etcd,
    wait_until,
)
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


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


def start_cluster(create_cluster, domains, megabytes):
    cluster = create_cluster(len(domains), start=False)
    for node, (domain, size) in enumerate(zip(domains, megabytes, strict=True)):
        cluster.set_node_option(node, "failure_domain", domain)
        path, memory_bytes = cluster.get_node_directory(node) / "node.toml", size * 1_000_000
        path.write_text(re.sub(r"memory_bytes = \d+", f"{memory_bytes = }", path.read_text()))
    cluster.start_all()
    cluster.wait_until_healthy()
    return cluster


@with_control
@pytest.mark.parametrize(
    ("domains", "megabytes", "replicas", "replicated_megabytes"),
    [("aab", [128] * 3, 2, 100), ("abc", [128, 128, 64], 3, 50)],
    ids=["unequal_racks", "unequal_budgets"],
)
def test_restore_leaves_memory_for_array_with_more_replicas(
    create_cluster, domains, megabytes, replicas, replicated_megabytes, has_trigger
):
    """ZO1 (K1, K8): the first restore moves copies to the node that the second one requires."""
    cluster = start_cluster(create_cluster, domains, megabytes)
    tables = {
        "replicated": generate_random_table(replicated_megabytes, 1),
        "single": generate_random_table(110, 2),
    }
    with cluster.connect(timeout=20) as client:
        client.write("replicated", tables["replicated"], replicas=replicas)
        single, middle_row = tables["single"], len(tables["single"]) // 2
        shards = [single[:middle_row], single[middle_row:], single[:0]]
        client.write_shards("single", shards, replicas=1)
        for name in tables:
            client.create_backup(name)

        ordered = dict(reversed(tables.items())) if has_trigger else tables
        assert_restores_after_power_loss(cluster, client, ordered)


def test_restore_leaves_memory_for_array_that_only_a_backup_lists(create_cluster):
    """ZO1: only its backup shows that `replicated` needs most of node 2."""
    cluster = start_cluster(create_cluster, "abc", [128, 128, 64])
    tables = {"single": generate_random_table(110, 2), "replicated": generate_random_table(50, 1)}
    with cluster.connect(timeout=20) as client:
        client.write("replicated", tables["replicated"], replicas=3)
        single, middle_row = tables["single"], len(tables["single"]) // 2
        shards = [single[:middle_row], single[middle_row:], single[:0]]
        client.write_shards("single", shards, replicas=1)
        for name in tables:
            client.create_backup(name)
            client.drop(name)

        assert_restores_after_power_loss(cluster, client, tables)
