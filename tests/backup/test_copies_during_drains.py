"""The copies of backups and restored arrays, beside drains and damaged files."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.operations.test_operator_tools import run_command
from tests.support.platforms import capture_error, generate_random_table, requires_etcd

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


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
def test_listing_shows_all_damage_after_verification(create_cluster, has_trigger):
    """K1, K5: verification stops at a damaged copy of the record, before it reads any extent."""
    cluster = create_cluster(2)
    with cluster.connect() as client:
        client.write("events", generate_random_table(12), replicas=1)
        client.create_backup("events")
        paths = cluster.directory.glob("node-*/backups/events/objects/*/*")
        path = max(paths, key=lambda path: path.stat().st_size)
        content = bytearray(path.read_bytes())
        content[-100] ^= 1
        path.write_bytes(content)
        if has_trigger:
            os.truncate(next(cluster.directory.glob("node-1/backups/events/*/record")), 20)

        with pytest.raises(shardwire.CorruptDataError):
            client.verify_backup("events")

        assert client.list_backups()[0].error is not None
