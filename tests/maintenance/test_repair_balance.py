"""JO26: repair waits for the nodes whose workers do not answer while it plans."""

import signal
import time
from pathlib import Path
from statistics import fmean

import numpy as np
import pytest

import shardwire
from shardwire.local.signals import signal_processes
from tests.polling import wait_until

BUDGET_BYTES = 64 << 20


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="JO26: A drain can return before the rebalancing"
)
def test_repair_beside_worker_restarts_stays_within_ten_points_of_mean():
    """JO26: on overloaded cores, the workers can need so long that repair replaces them."""

    def list_used_bytes():
        return [node.used_bytes for node in client.get_status().nodes[:4]]

    generator = np.random.default_rng(0)
    with shardwire.LocalPlatform({"lab": 5}, node_memory_bytes=BUDGET_BYTES) as platform:
        client = platform.connect("lab")
        client.write("events", {"x": generator.integers(0, 1 << 63, 11_000_000)})
        for index in (1, 2):
            signal_processes([platform.get_node("lab", index).pids[1]], signal.SIGKILL)

        client.drain_node(4, timeout=120)

        wait_until(lambda: all(list_used_bytes()))
        used_bytes = list_used_bytes()
        assert (max(used_bytes) - fmean(used_bytes)) / BUDGET_BYTES <= 0.1


def test_drain_waits_for_a_node_that_is_restarting():
    preload = ["tests.maintenance.long_repair_delay"]
    with shardwire.LocalPlatform(
        {"lab": 5}, node_memory_bytes=BUDGET_BYTES, preload=preload
    ) as platform:
        client, absent_node = platform.connect("lab"), platform.get_node("lab", 2)
        client.write("events", {"x": np.random.default_rng(0).integers(0, 1 << 63, 11_000_000)})
        absent_node.kill()
        logs = [node.log_path for node in platform.list_nodes("lab")]
        wait_until(lambda: any("node 2 does not answer" in log.read_text() for log in logs))
        with pytest.raises(TimeoutError):
            client.drain_node(4, timeout=3)
        absent_node.start()

        client.drain_node(4, timeout=120)

        used_bytes = [node.used_bytes for node in client.get_status().nodes[:4]]
        assert (max(used_bytes) - fmean(used_bytes)) / BUDGET_BYTES <= 0.1


def test_repair_proceeds_if_a_node_never_reports_usage():
    preload = ["tests.maintenance.missing_usage"]
    with shardwire.LocalPlatform({"lab": 4}, preload=preload) as platform:
        client = platform.connect("lab")
        client.write_shards("events", [{"x": [index]} for index in range(4)])

        client.drain_node(3, timeout=60)

        assert client.read("events").read_all()["x"].to_pylist() == [0, 1, 2, 3]


@pytest.mark.parametrize("module", ["delayed_usage", "late_usage"])
def test_repair_waits_for_delayed_usage(module):
    preload = [f"tests.maintenance.{module}"]
    with shardwire.LocalPlatform(
        {"lab": 5}, node_memory_bytes=BUDGET_BYTES, preload=preload
    ) as platform:
        client = platform.connect("lab")
        client.write("events", {"x": np.random.default_rng(0).integers(0, 1 << 63, 11_000_000)})

        client.drain_node(4, timeout=120)

        used_bytes = [node.used_bytes for node in client.get_status().nodes[:4] if node.is_alive]
        assert (max(used_bytes) - fmean(used_bytes)) / BUDGET_BYTES <= 0.1


def test_node_that_returns_before_repair_commits_gets_its_share():
    def is_balanced():
        used_bytes = [node.used_bytes for node in client.get_status().nodes[:4]]
        return min(used_bytes) > 0.92 * fmean(used_bytes)

    preload = ["tests.maintenance.suspended_repair"]
    with shardwire.LocalPlatform({"lab": 5}, preload=preload) as platform:
        client, absent_node = platform.connect("lab"), platform.get_node("lab", 2)
        client.write("events", {"x": np.random.default_rng(0).integers(0, 1 << 63, 11_000_000)})
        marker = Path(platform.get_node("lab", 0).config.state_directory) / "suspended-repair"
        marker.touch()
        absent_node.kill()
        wait_until(lambda: not client.get_status().nodes[2].is_alive)
        with pytest.raises(TimeoutError):
            client.drain_node(4, timeout=0)
        wait_until(marker.read_text)
        absent_node.start()
        wait_until(lambda: client.get_status().nodes[2].is_alive)
        # The leader decides about rebalancing as soon as it sees the node.
        time.sleep(1)

        marker.unlink()
        client.drain_node(4, timeout=120)

        wait_until(is_balanced)
