"""Repair and collection on a running platform."""

import os
from pathlib import Path

import pytest

from shardwire import DataUnavailableError


def test_wiped_and_corrupt_copies_are_restored_and_lost_rows_do_not_block_collection(
    cluster, events
):
    client = cluster.client
    client.write("events", events)
    expected_bytes = cluster.list_used_bytes()

    cluster.get_node(1).kill(wipe=True)
    assert cluster.get_under_replicated_bytes() > 0
    cluster.get_node(1).start()
    cluster.wait_until_replicated()
    assert cluster.list_used_bytes() == expected_bytes

    # Node 2 finds its corrupt blocks when the read uses them.
    cluster.get_node(2).kill()
    with Path(cluster.get_node(2).config.store_directory, "segment").open("r+b") as segment:
        segment.write(bytes(os.fstat(segment.fileno()).st_size))
    cluster.get_node(2).start()
    cluster.wait_until(lambda: client.get_status().nodes[2].is_alive)
    cluster.assert_array_equals("events", events)
    cluster.wait_until(lambda: "restored" in cluster.get_node(2).read_log())
    cluster.wait_until_replicated()
    assert cluster.list_used_bytes() == expected_bytes

    client.write("single", events, replicas=1)
    cluster.get_node(3).kill(wipe=True)
    cluster.assert_array_equals("events", events)
    cluster.get_node(3).start()
    cluster.wait_until(lambda: cluster.list_used_bytes()[3] == expected_bytes[3])
    with pytest.raises(DataUnavailableError, match="rows"):
        cluster.platform.connect("mother", timeout=1).read("single").read_all()

    expected_bytes = cluster.list_used_bytes()
    client.write("temporary", events)
    client.drop("temporary")
    cluster.wait_until(lambda: cluster.list_used_bytes() == expected_bytes)
    cluster.assert_no_leak_after_drop()


def test_copies_of_a_paused_leader_are_replaced_and_it_frees_them_on_return(cluster, events):
    cluster.client.write("events", events)
    cluster.client.write("triple", events, replicas=3)

    cluster.get_node(0).pause()
    assert cluster.get_under_replicated_bytes() > 0
    cluster.wait_until_replicated()
    # Otherwise, rebalancing would give the node new copies while it frees the old ones.
    cluster.client.drain_node(0, timeout=60)
    cluster.get_node(0).resume()
    cluster.wait_until(lambda: cluster.client.get_status().nodes[0].is_alive)
    cluster.wait_until(lambda: cluster.list_used_bytes()[0] == 0)

    cluster.get_node(1).kill(wipe=True)
    cluster.assert_array_equals("events", events)
    cluster.get_node(2).kill(wipe=True)
    cluster.assert_array_equals("triple", events)
