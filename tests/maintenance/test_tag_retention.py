"""A tagged or renamed version keeps its rows through faults and maintenance, and no more memory."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from tests.arrays.helpers import build_table, read_table, wait_until_collected
from tests.maintenance.test_compaction import load_version
from tests.polling import wait_until

TABLE = build_table(600_000)


def get_retained_bytes(client):
    [tag] = client.list_tags("events")
    return tag.retained_bytes


def test_tag_shares_blocks_and_its_deletion_frees_the_others(cluster):
    client = cluster.client
    client.write("events", TABLE)
    stored_bytes = 2 * client.describe("events").stored_bytes
    initial_bytes = sum(cluster.list_used_bytes())
    client.create_tag("events", "old")
    client.write("events", TABLE[:10], mode="append")
    assert get_retained_bytes(client) == 0

    client.update("events", {"id": "id + 1"})
    assert 0 < get_retained_bytes(client) < 0.3 * stored_bytes
    client.write("events", TABLE[:10], mode="replace")
    assert get_retained_bytes(client) == stored_bytes
    cluster.wait_until(lambda: sum(cluster.list_used_bytes()) < 1.05 * initial_bytes)
    assert read_table(client, "events", version="old") == TABLE

    client.delete_tag("events", "old")
    cluster.wait_until(lambda: sum(cluster.list_used_bytes()) < 0.05 * initial_bytes)


def test_compaction_rewrites_only_the_extents_that_no_tag_has(cluster):
    client = cluster.client
    client.write("events", TABLE)
    client.create_tag("events", "old")
    client.write("events", build_table(len(TABLE), len(TABLE)), mode="append")
    client.delete("events", where="id % 4 = 0")

    cluster.wait_until(lambda: load_version(client, "events").shards[-1].is_clean)
    assert not load_version(client, "events").shards[0].is_clean
    assert get_retained_bytes(client) == 0
    assert read_table(client, "events", version="old") == TABLE

    client.delete_tag("events", "old")
    cluster.wait_until(lambda: all(each.is_clean for each in load_version(client, "events").shards))


def test_compaction_continues_after_a_plan_of_tagged_extents():
    """KA33: the extents with the most deleted rows fill the first plan."""
    preload = ["tests.maintenance.small_plans"]
    with shardwire.LocalPlatform({"lab": 1}, preload=preload) as platform:
        client = platform.connect("lab")
        client.write("events", TABLE)
        client.create_tag("events", "old")
        client.write("events", build_table(len(TABLE), len(TABLE)), mode="append")
        [shard] = load_version(client, "events").shards

        client.delete("events", where=f"id % 2 = 0 OR (id < {len(TABLE)} AND id % 8 <> 1)")

        wait_until(lambda: client.describe("events").stored_bytes < 0.95 * shard.stored_bytes)
        assert read_table(client, "events", version="old") == TABLE


@pytest.fixture
def expected(cluster):
    """The rows by tag of the array "events", which has changed before and after its rename."""
    client = cluster.client
    client.write("loaded", TABLE)
    client.create_tag("loaded", "replaced")
    client.write("loaded", rows := build_table(300_000, 7), mode="replace")
    client.create_tag("loaded", "shared")
    client.rename("loaded", "events")
    client.delete("events", where="id < 1000")
    client.write("events", TABLE[:10], mode="append")
    current = pa.concat_tables([rows.filter(pc.field("id") >= 1000), TABLE[:10]])
    return {"replaced": TABLE, "shared": rows, None: current}


def assert_versions_equal(cluster, expected):
    for tag, table in expected.items():
        assert read_table(cluster.client, "events", version=tag) == table


def assert_no_leak(cluster):
    for tag in cluster.client.list_tags("events"):
        cluster.client.delete_tag("events", tag.name)
    cluster.assert_no_leak_after_drop()


def test_tags_survive_restarts_and_the_loss_of_each_memory(cluster, expected):
    nodes = cluster.platform.list_nodes("mother")
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()
    for node in nodes:
        cluster.wait_until_replicated()
        node.kill(wipe=True)
        node.start()

    cluster.wait_until_replicated()
    assert_versions_equal(cluster, expected)
    assert_no_leak(cluster)


def test_repair_and_drain_cover_tags_and_the_pin_of_an_old_name(cluster, expected):
    client = cluster.client
    with client.pin_version("events") as pinned:
        client.rename("events", "moved")
        client.drain_node(0)
        cluster.get_node(0).kill(wipe=True)
        cluster.get_node(1).kill(wipe=True)
        assert len(client.list_tags("moved")) == 2
        cluster.wait_until_replicated()
        cluster.get_node(2).kill(wipe=True)
        assert read_table(client, "events", version=pinned.version) == expected[None]
    client.rename("moved", "events")

    wait_until_collected(client, "moved", pinned.version)
    assert_versions_equal(cluster, expected)


def test_describe_names_the_lost_rows_of_a_tag(cluster):
    client = cluster.client
    client.write("events", TABLE, replicas=1)
    client.create_tag("events", "old")
    shard = client.describe("events").shards[1]
    client.write("events", TABLE[:10], mode="replace")
    cluster.get_node(shard.node).kill(wipe=True)
    cluster.get_node(shard.node).start()

    lost_ranges = [range(shard.start, shard.stop)]
    cluster.wait_until(lambda: client.describe("events", version="old").lost_ranges == lost_ranges)
    assert client.describe("events").lost_ranges == []
