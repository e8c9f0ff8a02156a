"""Compaction keeps a version's ID, so one version can have backups with different files."""

import os
from pathlib import Path

import pyarrow as pa

import shardwire
from shardwire.config import DEFAULT_MIN_SHARD_BYTES
from tests.maintenance.test_compaction import count_extents
from tests.polling import wait_until
from tests.support.platforms import append_tables, generate_random_table


def drop_and_collect(client, name):
    """A restore would reuse the blocks that are still in memory."""
    client.drop(name)
    wait_until(lambda: not any(node.used_bytes for node in client.get_status().nodes))


def test_damaged_backup_does_not_hide_intact_one_of_same_version(tmp_path):
    """K10: `keep=7` must not delete the intact backup in favor of the newer, damaged one."""
    tables = [generate_random_table(1, seed).slice(0, 1000) for seed in range(12)]
    with shardwire.LocalPlatform(
        {"lab": 3},
        backup_directory=tmp_path,
        min_shard_bytes=DEFAULT_MIN_SHARD_BYTES,
        preload=["tests.backup.gated_compaction"],
    ) as platform:
        client = platform.connect("lab")
        append_tables(client, "events", tables)
        first = client.create_backup("events")
        first_paths = set(tmp_path.glob("lab/events/objects/*/*"))
        assert count_extents(client, "events") == len(tables)
        for node in platform.list_nodes("lab"):
            Path(node.config.state_directory, "compact").touch()
        wait_until(lambda: count_extents(client, "events") < len(tables))
        assert client.create_backup("events").version == first.version
        new_paths = set(tmp_path.glob("lab/events/objects/*/*")) - first_paths
        os.truncate(max(new_paths, key=lambda path: path.stat().st_size), 100)
        drop_and_collect(client, "events")

        client.restore_backup("events", version=first.version)
        assert client.read("events").read_all() == pa.concat_tables(tables)
        drop_and_collect(client, "events")
        client.delete_backups("events", keep=7)
        client.restore_backup("events", version=first.version)

        assert client.read("events").read_all() == pa.concat_tables(tables)
