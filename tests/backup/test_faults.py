"""Backups beside drains, damaged files, full disks, other clusters and revocations."""

import os
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from msgspec import structs

import shardwire
from tests.polling import wait_until

# Blocks a restore before it reads object files, until the file restore_resumed exists.
SLOW_RESTORE_MODULE = """
import time
from pathlib import Path
from shardwire.backup import restore
from shardwire.backup.objects import ObjectFiles

original_load_objects = ObjectFiles.load_objects

def load_objects(*arguments):
    Path(__file__).with_name("restore_started").touch()
    while not Path(__file__).with_name("restore_resumed").exists():
        time.sleep(0.05)
    return original_load_objects(*arguments)

ObjectFiles.load_objects = load_objects

original_restore_record = restore._restore_record

async def restore_record(*arguments):
    try:
        await original_restore_record(*arguments)
    finally:
        Path(__file__).with_name("restore_ended").touch()

restore._restore_record = restore_record
"""


# While the file disk_full exists, the calls that need a new disk block fail, as on a full ext4.
FULL_DISK_MODULE = """
import errno, os, tempfile
from pathlib import Path

original_mkdir, original_temporary_file = os.mkdir, tempfile.NamedTemporaryFile

def require_free_space():
    if Path(__file__).with_name("disk_full").exists():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

def create_directory(path, *arguments, **options):
    if not os.path.isdir(path):
        require_free_space()
    original_mkdir(path, *arguments, **options)

def create_temporary_file(*arguments, **options):
    require_free_space()
    return original_temporary_file(*arguments, **options)

os.mkdir, tempfile.NamedTemporaryFile = create_directory, create_temporary_file
"""


@pytest.fixture
def create_preload(tmp_path, monkeypatch):
    def write_module(source):
        (tmp_path / "injected_fault.py").write_text(source)
        monkeypatch.syspath_prepend(tmp_path)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        return ["injected_fault"]

    return write_module


def start_platform(clusters, **options):
    return shardwire.LocalPlatform(clusters, node_memory_bytes=256 << 20, **options)


def connect_user(platform, user, *grants):
    admin = platform.connect("lab")
    credentials = replace(platform.get_credentials("lab"), token=admin.create_user(user))
    for permission, pattern in grants:
        admin.grant_access(permission, pattern, user=user)
    return platform.connect("lab", credentials=credentials)


def count_live_nodes(client):
    return sum(node.is_alive for node in client.get_status().nodes)


def attempt_node_removal(client, index):
    """Return False while the cluster still reports the node as alive."""
    with suppress(shardwire.InvalidRequestError):
        client.remove_node(index)
        return True
    return False


def read_values(client, name):
    return client.read(name).read_all()["x"].to_pylist()


def assign_backup_directories(platform, parent_directory):
    """Give each node its own backup_directory, which is the default of `shardwire init`."""
    nodes = platform.list_nodes("lab")
    for node in nodes:
        node.kill()
        backup_directory = str(parent_directory / f"node-{node.config.node}")
        node.config = structs.replace(node.config, backup_directory=backup_directory)
        node.start()
    client = platform.connect("lab")
    wait_until(lambda: count_live_nodes(client) == len(nodes))


def create_two_backups(client):
    backups = []
    for values in ([1], [2]):
        client.write("events", {"x": values}, mode="replace")
        backups.append(client.create_backup("events"))
    return backups


def generate_table(row_count, start_id=0):
    """Return rows that store 16 bytes each."""
    x, y = np.random.default_rng(start_id).integers(0, 2**62, (2, row_count))
    ids = np.arange(start_id, start_id + row_count)
    return pa.table({"id": ids, "x": x, "y": y, "flag": np.zeros(row_count, np.int8)})


def list_used_fractions(client):
    nodes = client.get_status().nodes
    return [round(node.used_bytes / node.budget_bytes, 5) for node in nodes if node.is_alive]


def restart_empty(platform, cluster, indices):
    for index in indices:
        platform.get_node(cluster, index).kill(wipe=True)
    for index in indices:
        platform.get_node(cluster, index).start()


def test_restore_with_an_unreachable_node_does_not_select_an_older_backup(tmp_path):
    with start_platform({"lab": 2}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab", timeout=10)
        first_node, second_node = platform.list_nodes("lab")
        empty = pa.table({"x": pa.array([], pa.int64())})
        client.write_shards("events", [empty, {"x": [1]}], replicas=1)
        client.create_backup("events")
        second_node.kill()
        wait_until(lambda: count_live_nodes(client) == 1)
        client.write("events", {"x": [2]}, mode="replace", replicas=1)
        newest = client.create_backup("events")
        first_node.kill(wipe=True)
        second_node.start()
        wait_until(lambda: count_live_nodes(client) == 1)
        with suppress(shardwire.DataUnavailableError):
            assert client.restore_backup("events", replace=True).version == newest.version


def test_new_backup_does_not_reuse_a_damaged_file(tmp_path):
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 0)
        client.write("events", {"x": np.random.default_rng(0).random(100_000)})
        client.create_backup("events")
        path = max(tmp_path.glob("lab/events/objects/*/*"), key=os.path.getsize)
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
        client.write("events", {"x": [1.0]}, mode="append")
        client.create_backup("events")
        node.kill(wipe=True)
        node.start()
        assert client.restore_backup("events", replace=True).row_count == 100_001


def test_backups_can_be_deleted_from_a_full_disk(tmp_path, create_preload):
    preload = create_preload(FULL_DISK_MODULE)
    with start_platform({"lab": 1}, backup_directory=tmp_path, preload=preload) as platform:
        client = platform.connect("lab")
        client.write("events", {"x": [1]})
        client.create_backup("events")
        # A backup that failed with ENOSPC has no record, so removing records frees no block.
        next(tmp_path.glob("lab/events/*/record")).unlink()
        (tmp_path / "disk_full").touch()
        client.delete_backups("events", keep=0)
        assert list(tmp_path.glob("lab/events/objects/*/*")) == []


def test_restore_does_not_commit_after_its_user_is_dropped(tmp_path, create_preload):
    preload = create_preload(SLOW_RESTORE_MODULE)
    with start_platform({"lab": 1}, preload=preload) as platform, ThreadPoolExecutor() as pool:
        admin = platform.connect("lab")
        alice = connect_user(platform, "alice", ("admin", "events"))
        admin.write("events", {"x": [1]})
        admin.create_backup("events")
        restore = pool.submit(alice.restore_backup, "events", replace=True)
        wait_until((tmp_path / "restore_started").exists)
        admin.drop_user("alice")
        admin.write("events", {"x": [2]}, mode="replace")
        assert isinstance(restore.exception(timeout=60), shardwire.ShardwireError)
        (tmp_path / "restore_resumed").touch()
        wait_until((tmp_path / "restore_ended").exists)
        assert read_values(admin, "events") == [2]


def test_pulled_array_restored_onto_another_node_count_can_be_described():
    table = generate_table(2_000_000)
    with shardwire.LocalPlatform({"mother": 1, "lab": 3}) as platform:
        lab = platform.connect("lab")
        platform.connect("mother").write("events", table)
        lab.pull("mother", "events").wait(replicated=True)
        lab.create_backup("events")
        platform.add_node("lab")

        lab.restore_backup("events", replace=True)

        shard_count = len(lab.describe("events").shards)
        shards = [lab.read("events", shard=index).read_all() for index in range(shard_count)]
        assert pa.concat_tables(shards).equals(table)


def test_restored_pull_with_keys_can_be_refreshed():
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        lab = platform.connect("lab", timeout=8)
        platform.connect("mother").write("events", generate_table(10_000))
        lab.pull("mother", "events", keys={"id": [3, 5, 8]}).wait(replicated=True)
        lab.create_backup("events")
        restart_empty(platform, "lab", [0, 1])
        lab.restore_backup("events", replace=True)

        assert lab.refresh("events").wait(30).row_count == 3


def remove_node(platform, index):
    client, node = platform.connect("lab"), platform.get_node("lab", index)
    client.drain_node(index)
    node.kill(wipe=True)
    wait_until(partial(attempt_node_removal, client, index))
    shutil.rmtree(node.config.backup_directory)


@pytest.mark.parametrize("replicas", [1, 2])
def test_backup_keeps_its_copies_through_a_rolling_replacement(tmp_path, replicas):
    table = generate_table(3_000_000)
    with start_platform({"lab": 3}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab")
        client.write("events", table, replicas=replicas)
        client.create_backup("events")
        client.drop("events")
        for _ in range(3):
            platform.add_node("lab")
        assign_backup_directories(platform, tmp_path)

        for index in (0, 1, 3):
            remove_node(platform, index)

        copy_counts = Counter(path.name for path in tmp_path.glob("*/events/objects/*/*"))
        assert min(copy_counts.values()) >= replicas
        client.restore_backup("events")
        assert client.read("events").read_all().equals(table)


def test_backup_survives_the_removal_of_drained_nodes_and_their_disks(tmp_path):
    table = generate_table(2_000_000)
    with start_platform({"lab": 4}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab")
        client.write("events", table)
        backup = client.create_backup("events")
        for index in (3, 2):
            remove_node(platform, index)
        assert client.list_backups() == [backup]
        client.write("events", table[:1], mode="replace")
        client.delete_backups("events", version=client.create_backup("events").version)
        restart_empty(platform, "lab", [0, 1])
        client.restore_backup("events", replace=True)
        assert client.read("events").read_all().equals(table)


def test_cluster_is_refused_the_directory_of_another(tmp_path):
    (tmp_path / "mother").mkdir()
    (tmp_path / "lab").symlink_to("mother")
    with start_platform({"mother": 1, "lab": 1}, backup_directory=tmp_path) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        for client in (mother, lab):
            client.write("events", {"x": [1]})
        backup = lab.create_backup("events")
        for call in (
            mother.list_backups,
            partial(mother.create_backup, "events"),
            partial(mother.restore_backup, "events", replace=True),
            partial(mother.delete_backups, "events", keep=0),
        ):
            with pytest.raises(shardwire.InvalidRequestError, match="belongs to cluster 'lab'"):
                call()
        assert lab.list_backups() == [backup]


@pytest.fixture(scope="module")
def platform():
    with start_platform({"lab": 2}) as platform:
        yield platform


def get_array_directory(platform, name):
    return Path(platform.get_node("lab", 0).config.backup_directory, name)


def list_errors(client, name):
    return [backup.error for backup in client.list_backups() if backup.name == name]


@pytest.mark.parametrize("damage", [Path.unlink, partial(os.truncate, length=9)])
def test_deletion_does_not_depend_on_list_files(platform, lab, array_name, damage):
    table = generate_table(1_000_100)
    lab.write(array_name, table[:-100])
    first = lab.create_backup(array_name)
    lab.write(array_name, table[-100:], mode="append")
    second = lab.create_backup(array_name)
    for path in get_array_directory(platform, array_name).glob(f"*-{second.version}/*.list"):
        damage(path)

    assert lab.delete_backups(array_name, keep=1) == [first]

    assert lab.verify_backup(array_name) == second


def test_listing_and_verification_name_damaged_and_missing_files(platform, lab, array_name):
    lab.write(array_name, generate_table(1000))
    older = lab.create_backup(array_name)
    lab.write(array_name, generate_table(100_000), mode="replace")
    newest = lab.create_backup(array_name)
    paths = get_array_directory(platform, array_name).glob("objects/*/*")
    content = (path := max(paths, key=os.path.getsize)).read_bytes()
    for damaged in (content[:-1] + bytes([content[-1] ^ 1]), content[:-1], content + b"0", None):
        path.unlink() if damaged is None else path.write_bytes(damaged)
        with pytest.raises(shardwire.CorruptDataError, match=str(path)):
            lab.verify_backup(array_name)
        older_error, error = list_errors(lab, array_name)
        assert older_error is None
        assert str(path) in error
        assert lab.delete_backups(array_name, keep=1) == []
        assert lab.verify_backup(array_name, version=older.version) == older
        path.write_bytes(content)
        assert lab.verify_backup(array_name) == newest
        assert list_errors(lab, array_name) == [None, None]


def test_unreadable_or_absent_record_does_not_select_an_older_backup(platform, lab):
    older, newest = create_two_backups(lab)
    record = max(get_array_directory(platform, "events").glob("*/record"))
    record.unlink()
    with pytest.raises(shardwire.DataUnavailableError, match=newest.version):
        lab.restore_backup("events", replace=True)
    record.symlink_to(record)
    with pytest.raises(shardwire.DataUnavailableError, match=str(record)):
        lab.restore_backup("events", replace=True)
    assert lab.delete_backups("events", keep=7) == []
    assert record.is_symlink()
    assert lab.restore_backup("events", version=older.version, replace=True) == older


def test_restore_under_another_name_is_independent_of_the_array(platform, lab, array_name):
    table, new_name = generate_table(600_000), f"{array_name}_copy"
    lab.write(array_name, table)
    lab.delete(array_name, where="id = 0")
    lab.create_backup(array_name)
    lab.update(array_name, {"flag": "1"})
    user = connect_user(platform, "operator", ("admin", array_name))
    with pytest.raises(shardwire.PermissionDeniedError, match=new_name):
        user.restore_backup(array_name, new_name=new_name)

    lab.restore_backup(array_name, new_name=new_name)

    assert lab.query(f"SELECT min(flag) FROM {array_name}")[0].to_pylist() == [1]
    with pytest.raises(shardwire.ArrayExistsError, match=new_name):
        lab.restore_backup(array_name, new_name=new_name)
    lab.drop(array_name)
    platform.get_node("lab", 0).kill()
    assert lab.read(new_name).read_all().equals(table[1:])
    platform.get_node("lab", 0).start()


@pytest.mark.parametrize("new_name", [None, "before_update"])
def test_restore_undoes_an_update_in_a_full_cluster(new_name):
    table = generate_table(8_400_000)
    with shardwire.LocalPlatform({"lab": 3}, node_memory_bytes=96 << 20) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        client.create_backup("events")
        client.update("events", {"flag": "1"})
        client.delete("events", where="id = 5")
        assert min(list_used_fractions(client)) > 0.88

        client.restore_backup("events", replace=True, new_name=new_name)

        assert client.read(new_name or "events").read_all().equals(table)


def test_restore_shares_blocks_that_moved_while_the_members_stayed(tmp_path):
    table = generate_table(1_000_000)
    with start_platform({"lab": 2}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab")
        client.write_shards("events", [table, table[:0]], replicas=1)
        backup = client.create_backup("events")
        client.drain_node(0)
        client.update("events", {"flag": "1"})
        wait_until(lambda: client.get_status().nodes[0].used_bytes < backup.stored_bytes / 10)
        # Node 0 has the only files, and node 1 the only blocks.
        shutil.rmtree(tmp_path / "node-1")
        client.cancel_drain(0)

        client.restore_backup("events", new_name="restored")

        assert sum(n.used_bytes for n in client.get_status().nodes) < 1.8 * backup.stored_bytes
        assert client.read("restored").read_all().equals(table)


def test_restore_replaces_copies_with_undetected_corruption():
    table = generate_table(300_000)
    with start_platform({"lab": 1}) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 0)
        client.write("events", table)
        client.create_backup("events")
        with open(Path(node.config.store_directory, "segment"), "r+b") as file:
            memory = np.memmap(file)
        memory[100 * 4096 : 900 * 4096 : 100 * 4096] ^= 1

        client.restore_backup("events", replace=True)

        assert client.read("events").read_all().equals(table)


def test_restore_reads_the_files_of_a_draining_node(tmp_path):
    table = generate_table(300_000)
    with start_platform({"lab": 3}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab")
        client.write_shards("events", [table, table[:0], table[:0]], replicas=1)
        client.create_backup("events")
        client.drop("events")
        client.drain_node(0)
        for index in (1, 2):
            shutil.rmtree(tmp_path / f"node-{index}")
        restart_empty(platform, "lab", [0, 1, 2])

        client.restore_backup("events")

        platform.get_node("lab", 0).kill(wipe=True)
        assert client.read("events").read_all().equals(table)


def test_verification_counts_copies_on_any_node(tmp_path):
    with start_platform({"lab": 3}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab")
        client.write("events", generate_table(1_000_000))
        backup = client.create_backup("events")
        client.drop("events")
        platform.add_node("lab")
        assign_backup_directories(platform, tmp_path)
        client.drain_node(0)
        for path in tmp_path.glob("node-0/events/objects/*/*"):
            path.unlink()
        assert client.verify_backup("events") == backup

        (path := max(tmp_path.glob("node-1/events/objects/*/*"), key=os.path.getsize)).unlink()
        with pytest.raises(shardwire.CorruptDataError, match=path.name):
            client.verify_backup("events")


def test_verification_expects_no_files_of_a_node_that_was_down(tmp_path):
    with start_platform({"lab": 3}) as platform:
        assign_backup_directories(platform, tmp_path)
        client = platform.connect("lab")
        client.write("events", generate_table(1_000_000))
        platform.get_node("lab", 1).kill()
        backup = client.create_backup("events")
        platform.get_node("lab", 1).start()
        client.drop("events")
        wait_until(lambda: count_live_nodes(client) == 3)

        client.drain_node(2)

        assert client.verify_backup("events") == backup
