"""WI8: a restore uses the memory that a wiped node has reserved for the same extents."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.backup.test_faults import restart_empty
from tests.polling import wait_until


def test_restore_uses_reservation_of_missing_copies():
    table = pa.table({"x": np.random.default_rng(0).integers(0, 1 << 63, 5 << 20)})
    preload = ["tests.backup.suspended_fetches"]
    with shardwire.LocalPlatform(
        {"lab": 2}, node_memory_bytes=64 << 20, preload=preload
    ) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        client.create_backup("events")
        restart_empty(platform, "lab", [1])
        wait_until(lambda: client.get_status().nodes[1].reserved_bytes > 32 << 20)

        client.restore_backup("events", replace=True)

        platform.get_node("lab", 0).kill(wipe=True)
        assert client.read("events").read_all().equals(table)


@pytest.mark.parametrize("unchecked_nodes", [[0], [0, 1]], ids=["one", "both"])
def test_restore_keeps_holders_before_nodes_have_checked_their_stores(unchecked_nodes):
    """Such a node has reserved nothing yet, so it appears to have room for the others' copies."""
    table = pa.table({"x": np.random.default_rng(0).integers(0, 1 << 63, 10 << 20)})
    preload = ["tests.backup.suspended_fetches", "tests.cluster.suspended_collection"]
    with shardwire.LocalPlatform(
        {"lab": 3}, node_memory_bytes=64 << 20, preload=preload
    ) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        client.create_backup("events")
        expected_bytes = [node.used_bytes for node in client.get_status().nodes]
        for index in unchecked_nodes:
            platform.get_node("lab", index).environment["SUSPEND_COLLECTION"] = "1"
        restart_empty(platform, "lab", [0, 1])
        wait_until(lambda: all(node.is_alive for node in client.get_status().nodes))
        wait_until(lambda: 1 in unchecked_nodes or client.get_status().nodes[1].reserved_bytes)

        client.restore_backup("events", replace=True)

        used_bytes = [node.used_bytes for node in client.get_status().nodes]
        assert used_bytes == pytest.approx(expected_bytes, abs=1 << 18)
        assert client.read("events").read_all().equals(table)


def test_restore_fits_while_all_missing_copies_are_being_fetched():
    """CI3: the fetches have used up the reservation, and the node has no room for second copies."""
    table = pa.table({"x": np.random.default_rng(0).integers(0, 1 << 63, 2 << 20)})
    with shardwire.LocalPlatform(
        {"lab": 2}, node_memory_bytes=19 << 20, core_count=8, preload=["tests.backup.slow_fetches"]
    ) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        client.create_backup("events")
        restart_empty(platform, "lab", [1])
        wait_until(lambda: client.get_status().nodes[1].used_bytes >= table.nbytes * 0.95)

        client.restore_backup("events", replace=True)

        platform.get_node("lab", 0).kill(wipe=True)
        assert client.read("events").read_all().equals(table)


def test_restore_frees_the_copies_of_an_interrupted_repair():
    """CI9: repair fills node 0 just after node 1 has returned, and can no longer commit."""
    table = pa.table({"x": np.random.default_rng(0).integers(0, 1 << 63, 10 << 20)})
    with shardwire.LocalPlatform(
        {"lab": 3}, node_memory_bytes=64 << 20, preload=["tests.backup.late_repair_copies"]
    ) as platform:
        client, nodes = platform.connect("lab"), platform.list_nodes("lab")
        client.write("events", table)
        client.create_backup("events")
        marker = Path(nodes[0].config.state_directory) / "late-copies"
        marker.touch()
        nodes[1].kill(wipe=True)
        restart_empty(platform, "lab", [0])
        wait_until(marker.read_text)
        nodes[1].start()
        wait_until(lambda: client.get_status().nodes[1].is_alive)
        # Node 0 has learned that node 1 lacks their common extents.
        wait_until(lambda: not client.get_status().nodes[0].reserved_bytes)
        marker.unlink()
        wait_until(lambda: client.get_status().nodes[0].used_bytes > 45 << 20)

        client.restore_backup("events", replace=True)

        assert client.read("events").read_all().equals(table)
