"""Backups with damaged or missing copies: verification, listings and restores."""

import os
import shutil

import msgspec
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.deployments import list_object_files
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    requires_etcd,
    requires_root,
)

pytestmark = requires_etcd


@with_control
def test_verify_reports_copies_lost_with_replaced_host(create_cluster, has_trigger):
    """K5: the control loses the same object files, but keeps the node's record file."""
    cluster = create_cluster(3)
    with cluster.connect() as client:
        client.write("events", generate_random_table(12))
        client.create_backup("events")
        if has_trigger:
            cluster.replace_host([2], host_index=10)
        else:
            for path in cluster.get_node_directory(2).glob("backups/events/objects/*/*"):
                path.unlink()
        files = [list_object_files(cluster, node) for node in range(3)]
        min_copy_count = min(sum(name in each for each in files) for name in set.union(*files))

        error = capture_error(lambda: client.verify_backup("events"))

        assert min_copy_count >= 2 or isinstance(error, shardwire.CorruptDataError)


@with_control
def test_restore_uses_other_copies_if_one_backup_directory_fails(create_cluster, has_trigger):
    """K9: every access to one directory fails, with ELOOP in place of a failed disk's EIO."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect(timeout=10) as client:
        client.write("events", expected)
        version = client.create_backup("events").version
        client.drop("events")
        backup_directory = cluster.get_node_directory(2) / "backups"
        shutil.rmtree(backup_directory)
        if has_trigger:
            backup_directory.symlink_to(backup_directory)

        errors = {
            "list": capture_error(client.list_backups),
            "restore": capture_error(lambda: client.restore_backup("events", version=version)),
        }

        assert errors == {"list": None, "restore": None}
        assert client.read("events").read_all().equals(expected)


@with_control
def test_verify_reports_copies_of_node_that_was_down(create_cluster, has_trigger):
    """JO14, K5: a verified backup does not survive the loss of one disk."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected)
        if has_trigger:
            cluster.stop_node(2)
        client.create_backup("events")
        if has_trigger:
            cluster.start_nodes(2)
        cluster.wait_until_healthy()
        error = capture_error(lambda: client.verify_backup("events"))

        shutil.rmtree(cluster.get_node_directory(1) / "backups")

        assert error is not None or [backup.error for backup in client.list_backups()] == [None]


@requires_root
@with_control
def test_backup_of_committed_pull_has_two_copies(tmp_path, has_trigger):
    """K5: a backup between commit and replication has one copy, and passes `verify_backup`."""
    expected = generate_random_table(120)
    options = {"catalog": "etcd", "link_mbit": 200, "node_memory_bytes": 256 << 20}
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, **options) as platform:
        for node in platform.list_nodes("lab"):
            node.kill()
            directory = str(tmp_path / f"backups-{node.config.node}")
            node.config = msgspec.structs.replace(node.config, backup_directory=directory)
            node.start()
        platform.connect("mother").write("events", expected)
        lab = platform.connect("lab")
        transfer = lab.pull("mother", "events")
        transfer.wait(replicated=not has_trigger)
        lab.create_backup("events")
        transfer.wait(replicated=True)
        error = capture_error(lambda: lab.verify_backup("events"))
        if isinstance(error, shardwire.CorruptDataError):
            return

        shutil.rmtree(tmp_path / "backups-1")

        assert [backup.error for backup in lab.list_backups()] == [None]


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
