"""A pull's partition weights refer to the nodes that the cluster had at its acceptance."""

import time

import shardwire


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
