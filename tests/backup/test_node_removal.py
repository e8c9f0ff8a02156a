"""HS1: the removal of a node that was not drained replaces its copies of backup files."""

import shutil
from functools import partial

import pytest

import shardwire
from shardwire.cli.main import main
from tests.backup.test_copies import start_cluster
from tests.backup.test_faults import attempt_node_removal, generate_table
from tests.polling import wait_until


def create_backup_and_drop(client, table, replicas=2):
    client.write_shards("events", [table] * len(client.get_status().nodes), replicas=replicas)
    backup = client.create_backup("events")
    client.drop("events")
    return backup


def destroy_node(platform, index):
    node = platform.get_node("lab", index)
    node.kill(wipe=True)
    shutil.rmtree(node.config.backup_directory)


def test_backup_survives_consecutive_removals_without_drain(tmp_path):
    table = generate_table(1000)
    with start_cluster(tmp_path, 3) as (platform, client):
        backup = create_backup_and_drop(client, table)

        for index in (2, 1):
            destroy_node(platform, index)
            wait_until(partial(attempt_node_removal, client, index))

        assert client.verify_backup("events") == client.restore_backup("events") == backup
        assert client.read("events").read_all().to_pylist() == table.to_pylist() * 3


def test_removal_reports_failed_copy_and_repeats_it(tmp_path):
    with start_cluster(tmp_path, 3) as (platform, client):
        backup = create_backup_and_drop(client, generate_table(1000))
        destroy_node(platform, 2)
        path = tmp_path / "node-1/events/objects"
        path.rename(tmp_path / "moved")
        path.symlink_to(path)

        with pytest.raises(shardwire.DataUnavailableError, match=r"node 2 is removed, but.*node 1"):
            wait_until(partial(attempt_node_removal, client, 2))
        assert len(client.get_status().nodes) == 2

        path.unlink()
        (tmp_path / "moved").rename(path)
        client.remove_node(2)
        assert client.verify_backup("events") == backup


def test_lost_backup_does_not_block_removal_of_two_lost_nodes(tmp_path):
    with start_cluster(tmp_path, 3) as (platform, client):
        create_backup_and_drop(client, generate_table(1000), replicas=1)
        for index in (1, 2):
            destroy_node(platform, index)

        for index in (1, 2):
            wait_until(partial(attempt_node_removal, client, index))

        [backup] = client.delete_backups("events", keep=0)
        assert backup.error


def test_removal_names_nodes_that_require_its_repetition(tmp_path, capsys):
    """YS3: node 2 has the only remaining copy of some files, and is down."""
    with start_cluster(tmp_path, 4) as (platform, client):
        backup = create_backup_and_drop(client, generate_table(1000))
        platform.get_node("lab", 2).kill()
        destroy_node(platform, 3)
        wait_until(lambda: sum(node.is_alive for node in client.get_status().nodes) == 2)
        command = ["remove-node", "3", "-p", str(platform.get_profile_path("lab"))]

        # The dropped version lists the node until it is collected.
        wait_until(lambda: main(command) == 0)
        output = capsys.readouterr().out
        assert "nodes [2]" in output
        assert "`shardwire remove-node 3` again" in output
        assert client.remove_node(3) == [2]

        platform.get_node("lab", 2).start()
        wait_until(lambda: all(node.is_alive for node in client.get_status().nodes))
        assert main(command) == 0
        assert capsys.readouterr().out == "Node 3 is removed.\n"
        assert client.verify_backup("events") == backup


def test_removal_refuses_drain_that_an_earlier_release_interrupted(tmp_path):
    """BO3: node 1 has the only copy of some files."""
    preload = ["tests.backup.unrecorded_drains"]
    with start_cluster(tmp_path, 2, preload=preload) as (platform, client):
        create_backup_and_drop(client, generate_table(1000), replicas=1)
        wait_until(lambda: not any(node.used_bytes for node in client.get_status().nodes))

        def awaits_backup_files():
            with pytest.raises(TimeoutError) as raised:
                client.drain_node(1, timeout=0)
            return "(backups)" in str(raised.value)

        wait_until(awaits_backup_files)
        platform.get_node("lab", 1).kill()
        wait_until(lambda: not client.get_status().nodes[1].is_alive)

        with pytest.raises(shardwire.InvalidRequestError, match="has not copied its backup files"):
            client.remove_node(1)
        client.cancel_drain(1)
        client.remove_node(1)
