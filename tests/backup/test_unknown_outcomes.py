"""DL4 (A2): an operation that fails after its first effect raises no definite error."""

import pytest

import shardwire


def test_lost_replies_give_an_unknown_outcome():
    with shardwire.LocalPlatform({"lab": 1}, preload=["tests.backup.failed_records"]) as platform:
        client, short_timeout_client = platform.connect("lab"), platform.connect("lab", timeout=3)
        for name in ("created", "deleted"):
            client.write(name, {"x": [1]})
        client.create_backup("deleted")

        with pytest.raises(shardwire.OutcomeUnknownError, match="reply was lost"):
            short_timeout_client.create_backup("created")
        with pytest.raises(shardwire.OutcomeUnknownError):
            short_timeout_client.delete_backups("deleted", keep=0)

        assert [backup.name for backup in client.list_backups()] == ["created"]


def test_repeated_attempt_returns_the_deleted_backups():
    """EH2."""
    with shardwire.LocalPlatform({"lab": 1}, preload=["tests.backup.failed_records"]) as platform:
        client, versions = platform.connect("lab"), {}
        for name in ("by_keep", "by_version"):
            client.write(name, {"x": [1]})
            versions[name] = client.create_backup(name).version

        deleted = client.delete_backups("by_keep", keep=0)
        deleted += client.delete_backups("by_version", version=versions["by_version"])

        assert {backup.name: backup.version for backup in deleted} == versions
        assert client.list_backups() == []
