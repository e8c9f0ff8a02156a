"""Replaced hosts and racks keep the copies of rows in distinct failure domains."""

import shutil
import time

from tests.support.cases import with_control
from tests.support.deployments import list_object_files, run_command
from tests.support.platforms import generate_random_table, requires_etcd, wait_until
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


@with_control
def test_rows_survive_loss_of_machine_long_after_loss_of_rack(create_cluster, has_trigger):
    """The three hosts of the remaining rack have free memory for a second copy of every row."""
    cluster, expected = create_cluster(6, start=False), generate_random_table(16)
    for node in range(6):
        cluster.set_node_option(node, "failure_domain", "ab"[node % 2])
    cluster.start_all()
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        client.write("events", expected)
        if has_trigger:
            cluster.power_off_nodes(1, 3, 5)
            time.sleep(25)  # Repair starts after 10 s.

        cluster.power_off_nodes(2)
        cluster.start_nodes(*([1, 2, 3, 5] if has_trigger else [2]))

        assert_rows_equal(client, "events", expected)
        assert client.describe("events").lost_ranges == []


@with_control
def test_earlier_backups_survive_successive_host_replacements(create_cluster, has_trigger):
    """After each replacement, the status is healthy and the operator creates a new backup."""
    cluster, expected = create_cluster(3), generate_random_table(8)
    with cluster.connect() as client:
        for name in ("events", "dropped"):
            client.write(name, expected)
        version = client.create_backup("events").version
        client.create_backup("dropped")
        client.update("events", {"x": "0"})
        client.drop("dropped")

    for node in (0, 1) if has_trigger else (0,):
        cluster.replace_host([node], host_index=100 + node)
        with cluster.connect() as client:
            client.verify_backup("dropped")
            client.create_backup("events")

    with cluster.connect() as client:
        client.restore_backup("events", version=version, replace=True)
        client.restore_backup("dropped")
        for name in ("events", "dropped"):
            assert_rows_equal(client, name, expected)


def start_replacement(cluster, node):
    cluster.power_off_nodes(node)
    for name in ("state", "backups"):
        shutil.rmtree(cluster.get_node_directory(node) / name)
    cluster.start_nodes(node)


def test_status_shows_backup_files_that_only_a_silent_node_can_restore(create_cluster):
    cluster, expected = create_cluster(3), generate_random_table(8)
    with cluster.connect() as client:
        client.write("events", expected)
        client.create_backup("events")
        client.drop("events")
    cluster.kill_process(1)
    start_replacement(cluster, 0)

    with cluster.connect() as client:
        # The dropped array's blocks are gone after this time, and one attempt has failed.
        time.sleep(10)
        assert client.get_status().under_replicated_bytes > 0
        cluster.start_nodes(1)
        cluster.wait_until_healthy()
        client.verify_backup("events")


def test_backup_that_only_a_silent_node_lists_regains_its_copies(create_cluster):
    cluster = create_cluster(2)
    with cluster.connect() as client:
        client.write("events", generate_random_table(4))
        version = client.create_backup("events").version
    for node in (2, 3):
        run_command("add-node", cluster.directory, cluster.get_host(node))
    cluster.start_nodes(2, 3)
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        client.write("events", {"x": [1]}, mode="replace", replicas=3)
        client.create_backup("events")
    cluster.kill_process(1)
    start_replacement(cluster, 0)
    time.sleep(10)  # One attempt runs without node 1.

    cluster.start_nodes(1)
    cluster.wait_until_healthy()

    with cluster.connect() as client:
        client.verify_backup("events", version=version)


def test_replacement_reports_a_damaged_file_that_it_cannot_copy(create_cluster):
    cluster = create_cluster(2)
    with cluster.connect() as client:
        client.write("events", generate_random_table(8))
        client.create_backup("events")
        client.drop("events")
    paths = (cluster.get_node_directory(1) / "backups/events").glob("objects/*/*")
    path = max(paths, key=lambda each: each.stat().st_size)
    assert path.name in list_object_files(cluster, 0)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)

    cluster.replace_host([0], host_index=100)

    with cluster.connect() as client:
        assert "damaged" in client.list_backups()[0].error


def start_two_racks(create_cluster, *options):
    cluster = create_cluster(4, *options, start=False)
    assign_racks(cluster)
    cluster.start_all()
    cluster.wait_until_healthy()
    return cluster


def test_writes_continue_after_repair_in_a_rack_that_was_half_full(create_cluster):
    cluster = start_two_racks(create_cluster, "--memory", "100MB")
    with cluster.connect(timeout=20) as client:
        for index in range(11):
            client.write(f"older_{index}", generate_random_table(10, index))
        cluster.power_off_nodes(2, 3)

        def get_used_share():
            return min(
                node.used_bytes / node.budget_bytes for node in client.get_status().nodes[:2]
            )

        assert wait_until(lambda: get_used_share() > 0.7, 60)
        time.sleep(10)  # Repair could take the rest.

        for index in range(4):
            client.write(f"newer_{index}", generate_random_table(2, 100 + index))


def test_rows_survive_power_loss_of_a_rack_while_the_other_is_stopped(create_cluster):
    cluster = start_two_racks(create_cluster)
    with cluster.connect() as client:
        client.write("events", generate_random_table(16))
        for node in (2, 3):
            cluster.kill_process(node)
        time.sleep(30)

        cluster.power_off_nodes(0, 1)
        cluster.start_nodes(0, 1, 2, 3)
        time.sleep(10)

        assert client.describe("events").lost_ranges == []


def test_writes_continue_if_the_other_node_of_a_drained_rack_fails(create_cluster):
    """OS7: the drained node still runs."""
    cluster, expected = start_two_racks(create_cluster), generate_random_table(1)
    with cluster.connect(timeout=20) as client:
        client.write("events", expected.slice(0, 1000))
        client.drain_node(3)
        cluster.kill_process(2)
        assert wait_until(lambda: not client.get_status().nodes[2].is_alive, 30)

        client.write("events", expected.slice(1000), mode="append")

        assert_rows_equal(client, "events", expected)
