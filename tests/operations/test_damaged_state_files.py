"""Damage to the state files of one node."""

import time

import pyarrow as pa

from tests.support.cases import with_control
from tests.support.platforms import requires_etcd, wait_until
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


def set_revision_bit(path, field):
    """Flip the highest zero bit of the small MessagePack integer that follows `field`."""
    content = bytearray(path.read_bytes())
    index = content.index(field) + len(field)
    assert content[index] < 0x40
    content[index] |= 0x40
    path.write_bytes(content)


@with_control
def test_recover_ignores_damaged_principals_file(create_cluster, has_trigger):
    """UO4 (O16, S4): one flipped bit on one node makes a plain `recover` revive an admin."""
    cluster = create_cluster(3)
    with cluster.connect(timeout=10) as client:
        client.create_user("alice")
        client.grant_access("admin", "*", user="alice")
        cluster.stop_node(2)
        if has_trigger:
            set_revision_bit(cluster.get_node_directory(2) / "state" / "principals", b"revision")
        cluster.start_nodes(2)
        cluster.wait_until_healthy()
        client.drop_user("alice")
        cluster.replace_etcd_with_empty_member()

        client.recover_catalog()

        assert [principal.name for principal in client.list_principals()] == ["admin"]


@with_control
def test_damaged_catalog_state_does_not_fence_catalog(create_cluster, has_trigger):
    """UO4 (O15, P6): one flipped bit on one node makes every node refuse an intact catalog."""
    cluster, expected = create_cluster(3), pa.table({"x": [1]})
    with cluster.connect_to_node(0, timeout=10) as client:
        client.write("events", expected)
        cluster.stop_node(2)
        if has_trigger:
            path = cluster.get_node_directory(2) / "state" / "catalog-state"
            set_revision_bit(path, b"latest_revision")
        command = [cluster.executable, "node", "node.toml"]
        cluster.start_process(2, command, cluster.get_node_directory(2))
        time.sleep(12)
        cluster.kill_process(2)

        assert_rows_equal(client, "events", expected)


@with_control
def test_node_starts_with_empty_principals_file(create_cluster, has_trigger):
    """UO4 (O1): the node exits with "invalid list record", which names no file."""
    cluster = create_cluster(2)
    cluster.stop_node(1)
    if has_trigger:
        (cluster.get_node_directory(1) / "state" / "principals").write_bytes(b"")
    command = [cluster.executable, "node", "node.toml"]
    cluster.start_process(1, command, cluster.get_node_directory(1))

    assert not wait_until(lambda: cluster.processes[1].poll() is not None, 12)


def test_store_replaces_empty_catalog_state(create_cluster):
    cluster, expected = create_cluster(2), pa.table({"x": [1]})
    with cluster.connect_to_node(1) as client:
        client.write("events", expected)
        cluster.stop_node(1)
        (cluster.get_node_directory(1) / "state" / "catalog-state").write_bytes(b"")

        cluster.start_nodes(1)

        cluster.wait_until_healthy()
        assert_rows_equal(client, "events", expected)
