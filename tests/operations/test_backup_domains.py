"""OS1: a backup that had too few failure domains gets its copies once there are more."""

import pytest

from tests.support.deployments import run_command
from tests.support.platforms import generate_random_table, requires_etcd, wait_until
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


def save_during_outage(cluster, client):
    cluster.stop_node(1)
    assert wait_until(lambda: not client.get_status().nodes[1].is_alive, 30)
    client.create_backup("events")
    cluster.start_nodes(1)


def replace_by_removal(cluster, client):
    client.create_backup("events")
    client.drop("events")
    cluster.remove_drained_node(1)
    add_node(cluster)


def replace_by_drain(cluster, client):
    client.create_backup("events")
    client.drop("events")
    client.drain_node(1)
    cluster.remove_drained_node(1)
    add_node(cluster)


def add_node(cluster):
    run_command("add-node", cluster.directory, cluster.get_host(2))
    cluster.start_nodes(2)


@pytest.mark.parametrize("lose_domain", [save_during_outage, replace_by_removal, replace_by_drain])
def test_backup_survives_replacement_after_a_healthy_status(create_cluster, lose_domain):
    cluster, expected = create_cluster(2), generate_random_table(4)
    with cluster.connect_to_node(0) as client:
        client.write("events", expected)
        lose_domain(cluster, client)
    cluster.wait_until_healthy()

    cluster.replace_host([0], host_index=0)

    with cluster.connect() as client:
        client.restore_backup("events", new_name="restored")
        assert_rows_equal(client, "restored", expected)
