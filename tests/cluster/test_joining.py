"""Nodes that must stay out of their cluster."""

import shutil

import pyarrow as pa
import pytest

import shardwire
from shardwire.local.etcd import find_etcd
from tests.maintenance.test_membership_changes import try_remove_node
from tests.polling import wait_until


def list_live_nodes(client):
    return [node.node for node in client.get_status().nodes if node.is_alive]


@pytest.mark.parametrize("start_order", [(0, 1, 2), (2, 1, 0)], ids=["first", "last"])
def test_one_node_of_another_release_is_refused_and_named(start_order):
    with shardwire.LocalPlatform({"lab": 3}, preload=["tests.cluster.other_release"]) as platform:
        client, nodes = platform.connect("lab"), platform.list_nodes("lab")
        client.write("numbers", {"x": range(1000)})
        for node in nodes:
            node.kill()
        nodes[0].environment["TZDATA_VERSION"] = "9999.1"
        for index in start_order:
            nodes[index].start()

        wait_until(lambda: "node 0 of cluster 'lab' runs" in nodes[0].read_log())
        wait_until(lambda: list_live_nodes(client) == [1, 2])
        assert client.query("SELECT sum(x) FROM numbers")[0][0].as_py() == 499_500
        refused = platform.connect("lab", addresses=platform.get_addresses("lab")[:1], timeout=1)
        with pytest.raises(shardwire.NodeUnreachableError, match=r"node 0 .* tzdata 9999\.1"):
            refused.list_arrays()

        for node in nodes[1:]:
            node.kill()
            node.environment["TZDATA_VERSION"] = "9999.1"
            node.start()
        wait_until(lambda: list_live_nodes(client) == [0, 1, 2])


def test_node_of_another_release_is_refused_while_the_others_are_silent():
    options = {"catalog": "etcd", "preload": ["tests.cluster.other_release"]}
    if find_etcd() is None:
        pytest.skip("etcd is not installed")
    with shardwire.LocalPlatform({"lab": 3}, **options) as platform:
        nodes = platform.list_nodes("lab")
        for node in nodes:
            node.pause()
        nodes[0].kill()
        nodes[0].environment["TZDATA_VERSION"] = "9999.1"
        nodes[0].start()

        assert "node 0 of cluster 'lab' runs" in nodes[0].read_log()


def test_refused_node_applies_no_time_zone_rules():
    with shardwire.LocalPlatform({"lab": 3}, preload=["tests.cluster.other_release"]) as platform:
        client, node = platform.connect("lab", timeout=3), platform.get_node("lab", 0)
        table = pa.table({"time": pa.array([0, 3600], pa.timestamp("s", "Asia/Tokyo"))})
        platform.connect("lab").write_shards("events", [table] * 3, replicas=1)
        node.kill()
        node.environment["TZDATA_VERSION"] = "9999.1"
        node.start()

        # Node 0 has the only copy of its shard, so it is asked although it is not alive.
        with pytest.raises(shardwire.DataUnavailableError):
            client.read("events", where="hour(time) = 9").read_all()

        node.kill()
        del node.environment["TZDATA_VERSION"]
        node.start()
        assert len(platform.connect("lab").read("events", where="hour(time) = 9").read_all()) == 3


def test_removed_node_rejoins_only_without_its_state():
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 1)
        client.drain_node(1)
        node.kill()
        wait_until(lambda: try_remove_node(client, 1))

        with pytest.raises(shardwire.ShardwireError, match="node 1 was removed"):
            node.start()
        assert len(client.get_status().nodes) == 1

        shutil.rmtree(node.config.state_directory)
        node.start()
        assert list_live_nodes(client) == [0, 1]
