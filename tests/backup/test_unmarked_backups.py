"""FS6, WR5: the audit log attributes the backups of releases up to 0.4.0."""

import gzip
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

import shardwire
from tests.backup.test_faults import read_values, start_platform
from tests.polling import wait_until


def create_backup(client, value):
    client.write("events", {"x": [value]}, mode="replace")
    return client.create_backup("events")


def remove_markers(directory, node, key_pattern):
    """Leave what 0.4.0 stored, or with the pattern "%backups/%", what 0.3.0 stored."""
    for path in [*directory.glob("lab/*/*/owner-*"), *directory.glob("lab/*/*/node-*")]:
        path.rmdir()
    with closing(sqlite3.connect(node.config.catalog.sqlite_path)) as catalog, catalog:
        catalog.execute("DELETE FROM entries WHERE key LIKE ?", [key_pattern])


def wait_for_markers(directory, count):
    wait_until(lambda: len(list(directory.glob("lab/*/*/owner-*"))) == count, timeout=10)


@pytest.mark.parametrize("key_pattern", ["unmarked-backups/%", "%backups/%"])
def test_retention_deletes_only_own_backups_in_shared_directory(tmp_path, key_pattern):
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        foreign = create_backup(platform.connect("lab"), 0)
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 0)
        client.restore_backup("events")
        own = [create_backup(client, 1)]
        log = Path(node.config.state_directory) / "audit.jsonl"
        log.with_name("audit.jsonl.1.gz").write_bytes(gzip.compress(log.read_bytes()))
        log.rename(log.with_name("audit.jsonl.2.gz"))  # This file is not valid gzip.
        own += [create_backup(client, value) for value in (2, 3)]
        node.kill()
        remove_markers(tmp_path, node, key_pattern)
        node.start()
        wait_for_markers(tmp_path, 3)

        assert client.delete_backups("events", keep=1) == own[:2]
        assert client.restore_backup("events", replace=True) == own[2]
        client.restore_backup("events", version=foreign.version, replace=True)
        assert read_values(client, "events") == [0]


def test_restore_takes_no_older_backup_if_audit_event_is_lost(tmp_path):
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 0)
        log = Path(node.config.state_directory) / "audit.jsonl"
        create_backup(client, 1)
        content, newest = log.read_bytes(), create_backup(client, 2)
        node.kill()
        log.write_bytes(content)
        remove_markers(tmp_path, node, "%backups/%")
        node.start()
        wait_for_markers(tmp_path, 1)

        with pytest.raises(shardwire.DataUnavailableError, match=newest.version):
            client.restore_backup("events", replace=True)
        assert client.restore_backup("events", version=newest.version, replace=True) == newest


def test_retention_deletes_adopted_backups_of_an_earlier_release(tmp_path):
    """BO4: only the marker of a node distinguishes an adopted backup from an unmarked one."""
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 0)
        adopted = [create_backup(client, value) for value in (0, 1)]
        node.kill()
        remove_markers(tmp_path, node, "unmarked-backups/%")
        node.start()
        wait_for_markers(tmp_path, 2)
        wait_until(lambda: len(list(tmp_path.glob("lab/*/*/node-*"))) == 2, timeout=10)
    for path in list(tmp_path.glob("lab/*/*/owner-*")):
        path.rmdir()
    with start_platform({"lab": 1}, backup_directory=tmp_path) as platform:
        client = platform.connect("lab")
        create_backup(client, 2)

        assert client.delete_backups("events", keep=1) == adopted
