"""Creation, verification, drain and retention count a file's intact copies in the same way."""

import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

import shardwire
from tests.backup.test_faults import (
    assign_backup_directories,
    count_live_nodes,
    create_two_backups,
    generate_table,
    read_values,
    remove_node,
    restart_empty,
    start_platform,
)
from tests.polling import wait_until


@contextmanager
def start_cluster(directory, node_count, **options):
    """Yield a platform whose nodes have their own backup directories, and its client."""
    with start_platform({"lab": node_count}, **options) as platform:
        assign_backup_directories(platform, directory)
        yield platform, platform.connect("lab")


def list_object_files(directory, node="*"):
    return list(directory.glob(f"node-{node}/events/objects/*/*"))


def flip_last_bit(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def test_holder_without_its_blocks_gets_the_files_of_another(tmp_path):
    preload = ["tests.backup.suspended_restoration"]
    with start_cluster(tmp_path, 2, preload=preload) as (platform, client):
        client.write("events", {"x": [1, 2]})
        restart_empty(platform, "lab", [1])

        assert client.create_backup("events") == client.verify_backup("events")

        shutil.rmtree(tmp_path / "node-0")
        restart_empty(platform, "lab", [0, 1])
        client.restore_backup("events", replace=True)
        assert read_values(client, "events") == [1, 2]


def test_backup_that_lacks_copies_is_reported_and_replaces_no_complete_one(tmp_path):
    with start_cluster(tmp_path, 2) as (platform, client):
        oldest, complete = create_two_backups(client)
        client.write("events", {"x": [3]}, mode="replace")
        platform.get_node("lab", 1).kill()
        wait_until(lambda: count_live_nodes(client) == 1)
        partial = client.create_backup("events")
        with pytest.raises(shardwire.CorruptDataError, match=r"1 of 2 copies.*node 1"):
            client.verify_backup("events")
        with pytest.raises(shardwire.DataUnavailableError, match="node 1") as failure:
            platform.connect("lab", timeout=3).verify_backup("events", version=complete.version)
        assert not isinstance(failure.value, shardwire.CorruptDataError)
        platform.get_node("lab", 1).start()
        wait_until(lambda: count_live_nodes(client) == 2)
        with pytest.raises(shardwire.CorruptDataError, match=r"1 of 2 copies.*node-1"):
            client.verify_backup("events")

        assert client.delete_backups("events", keep=1) == [oldest]
        assert client.list_backups() == [complete, partial]

        assert client.create_backup("events") == client.verify_backup("events")
        assert client.delete_backups("events", keep=1) == [complete]
        assert len(list(tmp_path.glob("node-0/events/*/record"))) == 1


def test_undetected_damage_in_later_backup_of_a_version_loses_nothing(tmp_path):
    table = generate_table(100_000)
    with start_platform({"lab": 3}, backup_directory=tmp_path) as platform:
        client = platform.connect("lab")
        client.write_shards("events", [table, table[:0], table[:0]])
        first = client.create_backup("events")
        first_paths = set(tmp_path.glob("lab/events/objects/*/*"))
        # The moved shard gets another manifest.
        client.drain_node(0)

        def create_damaged_backup():
            assert client.create_backup("events").version == first.version
            flip_last_bit(min(set(tmp_path.glob("lab/events/objects/*/*")) - first_paths))

        create_damaged_backup()
        assert client.delete_backups("events", keep=1) == []
        assert client.list_backups() == [first]
        create_damaged_backup()
        restart_empty(platform, "lab", range(3))
        assert client.restore_backup("events", replace=True) == first
        assert client.read("events").read_all().equals(table)


def test_shared_directory_needs_no_answer_of_a_node_that_is_down():
    with start_platform({"lab": 2}) as platform:
        client = platform.connect("lab")
        client.write("events", {"x": [1]})
        backup = client.create_backup("events")
        client.drop("events")
        platform.get_node("lab", 1).kill()

        assert client.verify_backup("events") == backup
        client.drain_node(1, timeout=60)


def test_drain_replaces_damaged_copies_on_the_remaining_node(tmp_path):
    with start_cluster(tmp_path, 2) as (platform, client):
        backups = create_two_backups(client)
        client.drop("events")
        for path in list_object_files(tmp_path, 0):
            flip_last_bit(path)

        remove_node(platform, 1)

        assert [client.verify_backup("events", version=b.version) for b in backups] == backups


def test_drain_and_deletion_name_a_node_that_cannot_read_its_only_copies(tmp_path):
    table = generate_table(1000)
    with start_cluster(tmp_path, 2) as (platform, client):
        client.write_shards("events", [table[:0], table], replicas=1)
        backup = client.create_backup("events")
        for path in (tmp_path / "node-1/events/objects", tmp_path / "node-1"):
            path.rename(tmp_path / "moved")
            path.symlink_to(path)
            with pytest.raises(shardwire.DataUnavailableError, match=r"node 1: .*symbolic links"):
                client.drain_node(1)
            with pytest.raises(shardwire.DataUnavailableError, match=r"node 1: .*symbolic links"):
                client.verify_backup("events")
            if path.parent == tmp_path:
                with pytest.raises(shardwire.DataUnavailableError, match=r"node 1: .*symbolic"):
                    client.delete_backups("events", keep=0)
            path.unlink()
            (tmp_path / "moved").rename(path)
        node = platform.get_node("lab", 1)
        node.kill()
        node.config = replace(node.config, backup_directory=None)
        node.start()
        with pytest.raises(shardwire.DataUnavailableError, match="node 1 has no backup_directory"):
            client.drain_node(1)
        assign_backup_directories(platform, tmp_path)

        remove_node(platform, 1)

        assert client.verify_backup("events") == backup


def test_drain_copies_files_that_only_another_backup_wrote_to_the_node(tmp_path):
    table = generate_table(1000)
    with start_cluster(tmp_path, 2) as (_platform, client):
        client.write_shards("events", [table[:0], table], replicas=1)
        first = client.create_backup("events")
        [directory] = tmp_path.glob(f"node-1/events/*-{first.version}")
        shutil.rmtree(directory)
        client.write("events", table, mode="replace", replicas=1)
        second = client.create_backup("events")
        assert client.delete_backups("events", version=second.version) == [second]

        client.drain_node(1)

        assert client.verify_backup("events") == first
        copy_counts = Counter(path.name for path in list_object_files(tmp_path))
        assert set(copy_counts.values()) == {2}
        assert client.delete_backups("events", keep=0) == [first]
        assert list_object_files(tmp_path) == []


def test_drain_waits_for_a_backup_that_has_no_record_yet(tmp_path):
    table, preload = generate_table(1000), ["tests.backup.disk_faults"]
    with start_cluster(tmp_path, 2, preload=preload) as (_, client), ThreadPoolExecutor() as pool:
        client.write_shards("events", [table, table], replicas=1)
        (directory := tmp_path / "node-0/events").mkdir(parents=True)
        (directory / "blocked-0").touch()
        creation = pool.submit(client.create_backup, "events")
        wait_until((directory / "waiting-0").exists)
        drain = pool.submit(client.drain_node, 1)
        wait_until(lambda: {shard.node for shard in client.describe("events").shards} == {0})
        has_returned = bool(wait([drain], 3).done)
        (directory / "blocked-0").unlink()
        assert not has_returned

        drain.result()
        shutil.rmtree(tmp_path / "node-1")
        assert client.verify_backup("events") == creation.result()


def test_clusters_with_one_name_restore_and_delete_their_own_backups(tmp_path):
    with (
        start_platform({"lab": 1}, backup_directory=tmp_path) as first_platform,
        start_platform({"lab": 1}, backup_directory=tmp_path) as second_platform,
    ):
        first, second = first_platform.connect("lab"), second_platform.connect("lab")
        first.write("events", {"x": [1]})
        backup = first.create_backup("events")
        # The second cluster may be the replacement of a lost one.
        assert second.restore_backup("events") == backup
        second.write("events", {"x": [2]}, mode="append")
        newer = second.create_backup("events")

        assert first.restore_backup("events", replace=True) == backup
        assert second.delete_backups("events", keep=1) == []
        with pytest.raises(shardwire.InvalidRequestError, match="another cluster") as refusal:
            second.delete_backups("events", version=backup.version)
        assert second.delete_backups("events", keep=0) == [newer]
        assert first.verify_backup("events") == backup

        [marker] = (tmp_path / "lab").glob(str(refusal.value).split("`")[1].removeprefix("rmdir "))
        marker.rmdir()
        assert second.delete_backups("events", keep=0) == [backup]


def test_cluster_with_another_name_takes_over_a_directory(tmp_path):
    with start_platform({"mother": 1}, backup_directory=tmp_path) as platform:
        backups = create_two_backups(platform.connect("mother"))
    (tmp_path / "mother").rename(tmp_path / "lab")
    (tmp_path / "lab/=cluster-mother").rmdir()
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        client = platform.connect("lab")
        assert client.restore_backup("events") == backups[1]
        assert client.delete_backups("events", keep=0) == backups
