"""A change in a full cluster waits for a slow holder, because it cannot copy that one's extents."""

import threading

import numpy as np
import pytest

import shardwire


@pytest.mark.idle_cores
def test_update_in_a_full_cluster_survives_a_short_pause():
    x, y = np.random.default_rng(0).integers(0, 2**62, (2, 5_500_000))
    with shardwire.LocalPlatform({"lab": 3}, node_memory_bytes=64 << 20) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 1)
        client.write("events", {"x": x, "y": y, "flag": np.zeros(len(x), np.int8)})
        timer = threading.Timer(1.3, node.resume)
        node.pause()
        timer.start()
        try:
            assert client.update("events", {"flag": "1"}) == len(x)
        finally:
            timer.join()

        assert client.query("SELECT sum(flag) FROM events")[0].to_pylist() == [len(x)]
