"""Replaced hosts and racks keep the copies of rows in distinct failure domains."""

import shutil
import time

from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import generate_random_table, requires_etcd
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_rows_survive_reboot_after_replacement_on_existing_host(create_cluster, has_trigger):
    """P6, O2, O11: a node that moves to another node's host keeps their common extents."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected)
        cluster.replace_host([2], host_index=1 if has_trigger else 10)
        time.sleep(20)  # Repair and rebalancing could separate the copies.
        cluster.wait_until_healthy()

        rebooted_nodes = [1, 2] if has_trigger else [1]  # The nodes of host 1.
        cluster.power_off_nodes(*rebooted_nodes)
        cluster.start_nodes(*rebooted_nodes)

        assert_rows_equal(client, "events", expected)


def assign_racks(cluster):
    for node in range(4):
        cluster.set_node_option(node, "failure_domain", f"rack-{node // 2}")


@with_control
def test_rows_survive_loss_of_rack_after_rolling_restart(create_cluster, has_trigger):
    """O2, O11: after a change of `failure_domain`, both copies stay in one domain."""
    cluster, expected = create_cluster(4, start=False), generate_random_table(48)
    if not has_trigger:
        assign_racks(cluster)
    cluster.start_all()
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        client.write("events", expected)
        assign_racks(cluster)
        for node in range(4):
            cluster.stop_node(node)
            cluster.start_nodes(node)
            cluster.wait_until_healthy()
        time.sleep(20)  # Repair and rebalancing could separate the copies.
        cluster.wait_until_healthy()

        cluster.power_off_nodes(0, 1)
        cluster.start_nodes(0, 1)

        assert_rows_equal(client, "events", expected)


@with_control
def test_replacement_node_keeps_its_rack(create_cluster, has_trigger):
    """O2, A3: `add-node --replace` overwrites `failure_domain`, even for the same host."""
    cluster, expected = create_cluster(4, start=False), generate_random_table(48)
    assign_racks(cluster)
    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.power_off_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1) / "state")
    if has_trigger:
        run_command("add-node", cluster.directory, cluster.get_host(1), "--replace", 1)
    cluster.start_nodes(1)
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        client.write("events", expected)

        cluster.power_off_nodes(0, 1)
        cluster.start_nodes(0, 1)

        assert_rows_equal(client, "events", expected)
