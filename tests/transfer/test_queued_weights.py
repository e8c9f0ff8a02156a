"""A pull's partition weights refer to the nodes that the cluster had at its acceptance."""

import time

import shardwire
from tests.maintenance.test_membership_changes import try_remove_node
from tests.polling import wait_until


def test_queued_weighted_pull_survives_add_node():
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"x": range(1000)})
        mother.limit_destination("lab", max_transfers=0)
        transfer = lab.pull("mother", "events", partition=[1, 2])
        platform.add_node("lab")
        time.sleep(2)
        mother.limit_destination("lab")

        assert transfer.wait(30).row_count == 1000


def test_queued_weighted_pull_survives_the_removal_of_all_weighted_nodes():
    with shardwire.LocalPlatform({"mother": 1, "lab": 3}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"x": range(1000)})
        mother.limit_destination("lab", max_transfers=0)
        transfer = lab.pull("mother", "events", partition=[0, 0, 1])
        lab.drain_node(2)
        platform.get_node("lab", 2).kill()
        wait_until(lambda: try_remove_node(lab, 2))
        time.sleep(2)
        mother.limit_destination("lab")

        transfer.wait(60, replicated=True)
        assert lab.read("events").read_all()["x"].to_pylist() == list(range(1000))
