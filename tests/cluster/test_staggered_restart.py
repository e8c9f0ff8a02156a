"""Calls that are in flight while every node restarts."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from tests.support.platforms import requires_etcd


@pytest.mark.parametrize("killed_count", [3, 1], ids=["trigger", "control"])
@requires_etcd
def test_read_waits_for_staggered_restart(killed_count):
    """FZ1 (C1, C2): the nodes return well within the client's timeout of 60 s."""
    with shardwire.LocalPlatform(
        {"lab": 3}, catalog="etcd", node_memory_bytes=256 << 20
    ) as platform:
        client = platform.connect("lab")
        client.write("events", {"x": [1]})
        nodes = platform.list_nodes("lab")[:killed_count]
        for node in nodes:
            node.kill()
        with ThreadPoolExecutor() as pool:
            result = pool.submit(lambda: client.read("events").read_all())
            for node in nodes:
                pool.submit(node.start)
                time.sleep(3)
        assert result.result().to_pydict() == {"x": [1]}
