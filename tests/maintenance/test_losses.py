"""Reporting and deleting the rows that have no copy left."""

import json

import numpy as np
import pytest

import shardwire
from shardwire.cli.main import main
from tests.cluster.test_membership import list_dead_nodes, read_worker_view
from tests.polling import wait_until
from tests.security.endpoints import NodeCaller

ROW_COUNT = 3_000_000


def write_ids(client, name, row_count, replicas):
    client.write(name, {"id": np.arange(row_count)}, replicas=replicas)


def assert_only_ranges_are_missing(client, name, row_count, ranges):
    expected = np.delete(np.arange(row_count), np.concatenate(ranges))
    assert np.array_equal(client.read(name).read_all()["id"], expected)


def test_lost_extents_are_reported_and_deleted_exactly(cluster, capsys):
    client, platform = cluster.client, cluster.platform
    write_ids(client, "ids", ROW_COUNT, replicas=2)
    write_ids(client, "intact", 1000, replicas=3)
    version = client.describe("ids").version
    assert client.delete_lost_rows("ids") == 0
    assert client.describe("ids").version == version
    for index in (1, 2):
        cluster.get_node(index).kill(wipe=True)
    for index in (1, 2):
        cluster.get_node(index).start()
    client.get_status()

    description = client.describe("ids")
    ranges, lost_count = description.lost_ranges, sum(map(len, description.lost_ranges))
    # Each of the two shards loses only the extents that have both nodes as their holders.
    assert description.shards[1].start <= ranges[0].start
    assert ranges[-1].stop <= description.shards[2].stop
    for shard in description.shards[1:3]:
        lost_rows = sum(
            len(range(max(r.start, shard.start), min(r.stop, shard.stop))) for r in ranges
        )
        assert 0 < lost_rows < 0.7 * (shard.stop - shard.start)
    assert description.unavailable_ranges == client.describe("intact").lost_ranges == []
    status = client.get_status()
    assert (status.lost_row_count, status.unavailable_row_count) == (lost_count, 0)
    with pytest.raises(shardwire.DataUnavailableError, match="no reachable copy"):
        client.create_backup("ids")

    leader = NodeCaller(cluster.get_node(0), platform.get_credentials("mother"))
    metrics = dict(
        line.rsplit(" ", 1) for line in leader.get_page("/metrics").decode().splitlines()
    )
    assert float(metrics["shardwire_cluster_lost_rows"]) == lost_count
    arrays = json.loads(leader.get_page("/overview.json"))["arrays"]
    assert {a["name"]: a["lost_row_count"] for a in arrays} == {"ids": lost_count, "intact": 0}
    leader.close()
    for command in (["status"], ["describe", "ids"], ["delete-lost-rows", "ids"]):
        assert main([*command, "-p", str(platform.get_profile_path("mother"))]) == 0
        assert f"{lost_count:,} lost rows" in capsys.readouterr().out

    assert_only_ranges_are_missing(client, "ids", ROW_COUNT, ranges)
    assert client.describe("ids").lost_ranges == []
    cluster.wait_until_replicated()
    cluster.assert_no_leak_after_drop()


def test_shard_is_lost_with_all_three_copies_of_its_manifest(cluster):
    client = cluster.client
    write_ids(client, "ids", ROW_COUNT, replicas=2)
    shard = client.describe("ids").shards[1]
    for index in (1, 2, 3):
        cluster.get_node(index).kill(wipe=True)
    for index in (1, 2, 3):
        cluster.get_node(index).start()
    client.get_status()

    ranges = client.describe("ids").lost_ranges
    assert any(rows.start <= shard.start and shard.stop <= rows.stop for rows in ranges)
    assert client.delete_lost_rows("ids") == sum(map(len, ranges))
    assert_only_ranges_are_missing(client, "ids", ROW_COUNT, ranges)


def test_rows_of_an_unreachable_holder_are_deleted_only_on_request(cluster):
    client = cluster.client
    write_ids(client, "ids", 1_000_000, replicas=1)
    shard = client.describe("ids").shards[3]
    ranges = [range(shard.start, shard.stop)]

    cluster.get_node(3).pause()
    wait_until(lambda: client.describe("ids").unavailable_ranges == ranges)
    assert client.describe("ids").lost_ranges == []
    status = client.get_status()
    assert (status.lost_row_count, status.unavailable_row_count) == (0, len(ranges[0]))
    assert client.delete_lost_rows("ids") == 0
    cluster.get_node(3).resume()
    assert client.delete_lost_rows("ids", include_unavailable=True) == 0
    wait_until(lambda: client.describe("ids").unavailable_ranges == [])
    wait_until(lambda: not list_dead_nodes(read_worker_view(cluster.get_node(0))))

    cluster.get_node(3).kill(wipe=True)
    wait_until(lambda: client.describe("ids").unavailable_ranges == ranges)
    # The deletion is refused until the node's failure has been reported.
    wait_until(lambda: list_dead_nodes(read_worker_view(cluster.get_node(0))) == [3])
    assert client.delete_lost_rows("ids", include_unavailable=True) == len(ranges[0])
    assert_only_ranges_are_missing(client, "ids", 1_000_000, ranges)
