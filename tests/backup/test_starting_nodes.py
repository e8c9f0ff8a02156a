"""A restore right after a restart places its copies as a later one would."""

import pytest
from msgspec.structs import replace

import shardwire
from tests.backup.test_faults import generate_table, restart_empty
from tests.backup.test_stale_views import load_view
from tests.polling import wait_until


@pytest.fixture
def platform():
    with shardwire.LocalPlatform(
        {"lab": 3}, node_memory_bytes=32 << 20, preload=["tests.backup.slow_starts"]
    ) as platform:
        yield platform


def test_restore_waits_for_a_running_node_to_register(platform):
    """CT3: two copies fit on three nodes, but not on two."""
    client, table = platform.connect("lab"), generate_table(2_200_000)
    client.write("events", table)
    client.create_backup("events")
    client.drop("events")
    wait_until(lambda: not any(node.used_bytes for node in client.get_status().nodes))
    *other_nodes, returning_node = platform.list_nodes("lab")
    returning_node.kill(wipe=True)
    wait_until(lambda: not any(load_view(node)[2].is_alive for node in other_nodes))
    returning_node.environment["SLOW_START"] = "registration"
    returning_node.start()

    client.restore_backup("events")

    assert client.read("events").read_all().equals(table)


def test_restore_leaves_memory_for_other_arrays_before_the_first_collection(platform):
    """ZO1: `replicated` needs most of node 2."""
    nodes = platform.list_nodes("lab")
    nodes[2].config = replace(nodes[2].config, memory_bytes=16 << 20)
    restart_empty(platform, "lab", [2])
    client = platform.connect("lab")
    single, replicated = generate_table(1_600_000), generate_table(750_000, start_id=1 << 30)
    client.write("replicated", replicated, replicas=3)
    client.write_shards("single", [single[:800_000], single[800_000:], single[:0]], replicas=1)
    client.create_backup("replicated")
    client.create_backup("single")
    for node in nodes:
        node.environment["SLOW_START"] = "collection"
    restart_empty(platform, "lab", range(3))

    for name, expected in (("single", single), ("replicated", replicated)):
        client.restore_backup(name, replace=True)
        assert client.read(name).read_all().equals(expected)
