"""A request that is delayed past the expiry of its call record has no effect (GF1)."""

import time
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import pytest

import shardwire
from shardwire.rpc.control_connection import ControlConnection

# More than three passes of the expiry.
EXPIRY_SECONDS = 2


@pytest.fixture
def expiry_platform():
    with shardwire.LocalPlatform({"lab": 3}, preload=["tests.cluster.delayed_calls"]) as result:
        yield result


def select_node(client, node):
    client._session.control._address = node.config.address
    client.list_principals()


@contextmanager
def delay_commit(node, key_text):
    path = Path(node.config.state_directory, "delay")
    path.write_text(key_text)
    # Without heartbeats the client fails over, as it does from a paused node.
    post = ControlConnection.post

    def post_without_heartbeats(self, path, body, headers, *arguments):
        if self._stream.getpeername()[1] == node.config.address.control_port:
            headers = {name: value for name, value in headers.items() if "Heartbeat" not in name}
        return post(self, path, body, headers, *arguments)

    with patch.object(ControlConnection, "post", post_without_heartbeats):
        yield
    time.sleep(EXPIRY_SECONDS)
    path.unlink()
    time.sleep(1)


@contextmanager
def delay_in_socket(node):
    """The connection stays open, as if a partition had dropped the client's FIN."""
    connections = []
    node.pause()
    with patch.object(ControlConnection, "close", lambda self: connections.append(self)):
        yield
    time.sleep(EXPIRY_SECONDS)
    node.resume()
    time.sleep(1)
    for connection in connections:
        connection.close()


@pytest.mark.parametrize("location", ["socket", "commit"])
def test_delayed_grant_does_not_undo_a_revocation(expiry_platform, location):
    client, node = expiry_platform.connect("lab"), expiry_platform.get_node("lab", 2)
    client.create_user("reader")
    select_node(client, node)

    with delay_in_socket(node) if location == "socket" else delay_commit(node, "reader"):
        client.grant_access("read", "*", user="reader")
        client.revoke_access("read", "*", user="reader")

    principals = expiry_platform.connect("lab").list_principals()
    [reader] = [each for each in principals if each.name == "reader"]
    assert reader.grants == ()


def test_delayed_deletion_keeps_a_later_backup(expiry_platform):
    client, node = expiry_platform.connect("lab"), expiry_platform.get_node("lab", 2)
    client.write("events", {"x": [1]})
    client.create_backup("events")
    select_node(client, node)
    control = client._session.control
    call = control.call

    def call_and_fail_over(*arguments, **options):
        response = call(*arguments, **options)
        control._address = expiry_platform.get_node("lab", 0).config.address
        return response

    with delay_commit(node, "backup/events"):
        with patch.object(control, "call", call_and_fail_over):
            client.delete_backups("events", keep=0)
        backup = client.create_backup("events")

    assert {each.version for each in client.list_backups()} == {backup.version}


@pytest.mark.parametrize("operation", ["user", "pull", "backup"])
def test_connection_from_before_an_expiry_serves_a_new_call(expiry_platform, operation):
    client = expiry_platform.connect("lab", timeout=20)
    client.write("events", {"x": [1]})
    client.create_backup("events")
    time.sleep(EXPIRY_SECONDS)

    if operation == "user":
        client.create_user("reader")
        assert "reader" in [each.name for each in client.list_principals()]
    elif operation == "pull":
        client.pull("lab", "events", name="copy").wait()
        assert client.describe("copy").row_count == 1
    else:
        client.delete_backups("events", keep=0)
        assert client.list_backups() == []
