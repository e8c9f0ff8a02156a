"""HT3: garbage beside an array whose manifest is lost."""

import numpy as np
import pytest

import shardwire
from tests.support.platforms import list_used_bytes, wait_until


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="HT3: a restart forgets their order")
def test_restarted_node_frees_dropped_array_beside_lost_rows():
    with shardwire.LocalPlatform({"mother": 3}, node_memory_bytes=256 << 20) as platform:
        client, node = platform.connect("mother"), platform.get_node("mother", 0)
        client.write_shards("scratch", [{"x": [1]}] * 3, replicas=1)
        node.kill(wipe=True)
        node.start()
        wait_until(lambda: client.get_status().lost_row_count, 30)
        values = np.random.default_rng(0).integers(0, 2**62, 2_000_000)
        client.write("events", {"x": values}, replicas=3)

        node.kill()
        client.drop("events")
        node.start()

        assert wait_until(lambda: max(list_used_bytes(client)) < 1 << 20, 20)
