"""Drains and removals copy the backup files of their node."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from tests.support.cases import with_control
from tests.support.deployments import list_object_files, remove_lost_node, run_command
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    list_used_bytes,
    requires_etcd,
    wait_until,
)
from tests.support.rows import assert_backup_restores, assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_drain_of_briefly_paused_node_copies_its_backup_files(create_cluster, has_trigger):
    """K11, O3: `drain` reports success without copying if the node is reported as failed."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        client.drop("events")
        time.sleep(6)  # Collection removes the dropped version.
        if has_trigger:
            cluster.send_signal(2, signal.SIGSTOP)
        time.sleep(3)
        drain = pool.submit(cluster.run_command, "drain", 2)
        wait_until(drain.done, 6)
        cluster.send_signal(2, signal.SIGCONT)
        assert "Node 2 is drained" in drain.result().stdout
        cluster.wait_until_healthy()
        cluster.remove_drained_node(2)

        assert_backup_restores(client, expected)


@with_control
def test_backup_survives_loss_of_one_host_after_drain(create_cluster, has_trigger):
    """K11, O2: `drain` puts both copies of a backup file in one failure domain."""
    cluster, expected = create_cluster(3, "--nodes-per-host", 2), generate_random_table(96)
    with cluster.connect() as client:
        client.write("events", expected)
        client.create_backup("events")
        if has_trigger:
            client.drain_node(5)
            cluster.remove_drained_node(5)
        client.verify_backup("events")
        # Host 0 has nodes 0 and 3, and host 1 has nodes 1 and 4.
        nodes = max(
            [(0, 3), (1, 4)],
            key=lambda pair: len(set.intersection(*(list_object_files(cluster, n) for n in pair))),
        )
        cluster.replace_host(nodes, host_index=10)

        client.restore_backup("events", new_name="restored")
        assert client.read("restored").read_all().equals(expected)


@with_control
def test_drain_copies_backups_if_new_node_has_no_backup_directory(create_cluster, has_trigger):
    """K11, O3: one node without `backup_directory` makes `drain` skip every backup."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        run_command("add-node", cluster.directory, cluster.get_host(3))
        if has_trigger:
            cluster.set_node_option(3, "backup_directory", None)
        cluster.start_nodes(3)
        cluster.wait_until_healthy()

        if cluster.run_command("drain", 2, check=False).returncode == 0:
            cluster.remove_drained_node(2)

        if has_trigger:
            path = cluster.get_node_directory(3) / "node.toml"
            path.write_text('backup_directory = "backups"\n' + path.read_text())
            cluster.stop_node(3)
            cluster.start_nodes(3)
        cluster.wait_until_healthy()
        client.restore_backup("events", new_name="restored")
        assert_rows_equal(client, "restored", expected)


def list_broken_backups(client):
    return [backup.name for backup in client.list_backups() if backup.error]


@with_control
def test_drain_after_cancelled_drain_copies_backup_files(create_cluster, has_trigger):
    """UO1 (K11, O3): a second drain takes the result of the cancelled drain's copy job."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(0) as client:
        for name in (f"table_{index:02}" for index in range(24)):
            client.write(name, generate_random_table(2), replicas=1)
            client.create_backup(name)
            client.drop(name)
        assert wait_until(lambda: not any(list_used_bytes(client)), 30)
        with suppress(TimeoutError):
            client.drain_node(2, timeout=0.1)
        client.cancel_drain(2)
        # The job's result expires 20 s after its last poll.
        time.sleep(10 if has_trigger else 25)

        client.drain_node(2)
        cluster.remove_drained_node(2)

        assert list_broken_backups(client) == []


@with_control
def test_removal_after_interrupted_drain_keeps_backups(create_cluster, has_trigger):
    """UO2 (K11, O3): without its client, a drain moves the rows but no backup file."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(0) as client:
        client.write("events", generate_random_table(30), replicas=1)
        client.create_backup("events")
        with suppress(TimeoutError):
            client.drain_node(2, timeout=0 if has_trigger else 60)
        assert wait_until(lambda: list_used_bytes(client)[2] == 0, 60)
        time.sleep(5)
        cluster.stop_node(2)

        if capture_error(lambda: client.remove_node(2)):
            cluster.start_nodes(2)
            client.drain_node(2)
            cluster.remove_drained_node(2)

        assert list_broken_backups(client) == []


@with_control
def test_restore_during_drain_keeps_two_copies(create_cluster, has_trigger):
    """K7, P6.a: a restore while one of two domains drains lowers `replicas` permanently."""
    cluster, expected = create_cluster(2), generate_random_table(6)
    with cluster.connect() as client:
        client.write("events", expected, replicas=2)
        client.create_backup("events")
        if has_trigger:
            cluster.run_command("drain", 1, "--timeout", 0.1, check=False)
        capture_error(lambda: client.restore_backup("events", replace=True))
        client.cancel_drain(1)
        time.sleep(6)  # Collection frees the replaced version.
        cluster.wait_until_healthy()

        cluster.power_off_nodes(0)
        cluster.start_nodes(0)

        assert_rows_equal(client, "events", expected)


@with_control
def test_concurrent_drains_of_one_host_keep_backup(create_cluster, has_trigger):
    """K11, O3: a node counts as drained while another node's drain copies backup files to it."""
    cluster, expected = create_cluster(2), generate_random_table(400)
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        client.drop("events")
        run_command("add-node", cluster.directory, cluster.get_host(1))
        cluster.start_nodes(2)
        cluster.wait_until_healthy()
        drain = pool.submit(client.drain_node, 1)
        directory = cluster.get_node_directory(2) / "backups" / "events"
        while not (drain.done() or (has_trigger and directory.exists())):
            time.sleep(0.001)
        client.drain_node(2)
        drain.result()
        for node in (1, 2):
            cluster.remove_drained_node(node)

        assert [backup.error for backup in client.list_backups()] == [None]


@with_control
def test_drain_copies_files_of_node_with_damaged_record(create_cluster, has_trigger):
    """K11, O3: the other nodes have the record, so the backup restores until the drain."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        if has_trigger:
            [path] = cluster.get_node_directory(2).glob("backups/events/*/record")
            os.truncate(path, 20)
        assert [backup.error for backup in client.list_backups()] == [None]

        client.drain_node(2)
        cluster.remove_drained_node(2)

        client.restore_backup("events", new_name="restored")
        assert_rows_equal(client, "restored", expected)


@with_control
def test_repeated_removal_copies_files_of_returned_node(create_cluster, has_trigger):
    """YS3 (HS1, K1): a removal succeeds without the files of a node that is down."""
    cluster, table = create_cluster(4), generate_random_table(48)
    with cluster.connect(timeout=20) as client:
        client.write("events", table)
        client.create_backup("events")
        client.drop("events")
        if has_trigger:
            cluster.stop_node(2)
        remove_lost_node(cluster, client, 3)
        if has_trigger:
            cluster.start_nodes(2)
        cluster.wait_until_healthy()
        client.remove_node(3)
        remove_lost_node(cluster, client, 2)

        client.restore_backup("events")
        assert_rows_equal(client, "events", table)
