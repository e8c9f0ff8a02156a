"""FU2: a rebooted node keeps writers from the memory of the copies that only a tag lists."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import shardwire
from tests.support.platforms import generate_random_table, is_repaired, wait_until


def reboot_node(node):
    node.kill(wipe=True)
    node.start()


@pytest.mark.requires_root
def test_tag_survives_reboots_beside_appends():
    with shardwire.LocalPlatform(
        {"lab": 2}, link_mbit=2000, node_memory_bytes=128 << 20, core_count=2
    ) as platform:
        client, expected = platform.connect("lab"), generate_random_table(59)
        client.write("events", expected)
        client.create_tag("events", "old")
        client.write("events", generate_random_table(59, seed=1), mode="replace")
        platform.network.set_link_rate(200)
        reboot_node(platform.get_node("lab", 1))
        assert wait_until(lambda: client.get_status().nodes[1].used_bytes > 1 << 20, 30)
        client.write("log", {"x": [1]}, replicas=1)
        end_time, rows = time.monotonic() + 8, generate_random_table(2)

        def append_rows(_):
            while time.monotonic() < end_time:
                with suppress(shardwire.InsufficientMemoryError):
                    client.write("log", rows, mode="append")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(append_rows, range(4)))
        platform.network.set_link_rate(2000)
        assert wait_until(lambda: is_repaired(client), 60)
        reboot_node(platform.get_node("lab", 0))

        assert client.read("events", version="old").read_all().equals(expected)
