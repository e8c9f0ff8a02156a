"""Colocation after a destination node is lost."""

import time

import numpy as np
import pytest
from msgspec.structs import replace

import shardwire
from tests.polling import wait_until


def list_first_nodes(client: shardwire.Client, name: str) -> list[int | None]:
    return [next(iter(each.nodes), None) for each in client.list_partitions(name)]


def is_repaired(client: shardwire.Client, names: list[str], lost_node: int) -> bool:
    has_lost_node = any(lost_node in list_first_nodes(client, name) for name in names)
    return not has_lost_node and not client.get_status().under_replicated_bytes


@pytest.mark.parametrize("kill_time", ["during", "after"], ids=["trigger", "control"])
def test_colocated_pull_stays_colocated_if_a_node_is_lost(kill_time):
    """After repair, each partition of both arrays has the same first node."""
    with shardwire.LocalPlatform(
        {"source": 2, "lab": 4}, node_memory_bytes=300 << 20, core_count=2, poll_interval_scale=1
    ) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        generator, row_count = np.random.default_rng(1), 2_000_000
        keys, values = generator.integers(0, 10**6, row_count), generator.random(row_count)
        source.write("events", {"key": keys, "value": values})
        base = lab.pull("source", "events", name="base", partition_by=["key"], partition_count=32)
        base.wait(60, replicated=True)
        source.limit_destination("lab", node_mbit=20)
        transfer = lab.pull(
            "source", "events", name="colocated", partition_by=["key"], colocate_with="base"
        )
        wait_until(lambda: transfer.get_status().state == "streaming", 30, interval=0.01)
        lost_node = (transfer.last_status.coordinator + 1) % 4

        if kill_time == "during":
            platform.get_node("lab", lost_node).kill()
        source.limit_destination("lab")
        transfer.wait(60, replicated=True)
        platform.get_node("lab", lost_node).kill()

        wait_until(lambda: is_repaired(lab, ["base", "colocated"], lost_node), 40, interval=0.01)
        assert lab.describe("colocated").partition_by == lab.describe("base").partition_by
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline and (
            list_first_nodes(lab, "colocated") != list_first_nodes(lab, "base")
        ):
            time.sleep(0.5)
        assert list_first_nodes(lab, "colocated") == list_first_nodes(lab, "base")


def list_owners(client: shardwire.Client, name: str) -> list[int]:
    return [shard.node for shard in client.describe(name).shards]


def is_colocated(client: shardwire.Client, names: list[str]) -> bool:
    """Whether `describe` and `list_partitions` agree on one node for each partition."""
    layouts = [
        list_nodes(client, name) for name in names for list_nodes in (list_owners, list_first_nodes)
    ]
    return all(layout == layouts[0] for layout in layouts)


@pytest.fixture
def platform():
    with shardwire.LocalPlatform({"source": 1, "lab": 4}) as platform:
        keys = np.random.default_rng(1).integers(0, 10**6, 100_000)
        platform.connect("source").write("events", {"key": keys})
        pull_events(platform.connect("lab"), "base", partition_count=16)
        yield platform


def pull_events(client: shardwire.Client, name: str, **options) -> None:
    transfer = client.pull("source", "events", name=name, partition_by=["key"], **options)
    transfer.wait(60, replicated=True)


def test_empty_partitions_leave_a_lost_node_with_the_others(platform):
    lab = platform.connect("lab")
    pull_events(lab, "sparse", colocate_with="base", limit=3)
    assert 3 in list_owners(lab, "sparse")

    platform.get_node("lab", 3).kill(wipe=True)

    wait_until(lambda: 3 not in list_owners(lab, "base") + list_owners(lab, "sparse"), 60)
    wait_until(lambda: is_colocated(lab, ["base", "sparse"]), 60)


def test_restore_joins_an_array_that_a_drain_has_moved(platform):
    lab = platform.connect("lab")
    pull_events(lab, "other", colocate_with="base")
    lab.create_backup("other")
    lab.drop("other")
    lab.drain_node(3)
    lab.cancel_drain(3)

    lab.restore_backup("other")

    assert 3 not in list_owners(lab, "base")
    assert is_colocated(lab, ["base", "other"])


def test_repair_gathers_partitions_that_were_written_beside_an_absent_owner(platform):
    """The owner returns before repair replaces it, so only the new rows are on other nodes."""
    lab = platform.connect("lab")
    columns = {"key": "key", "value": "key % 7"}
    pull_events(lab, "other", colocate_with="base", columns=columns)
    expected = lab.read("other").read_all()["key"]
    node = platform.get_node("lab", 3)

    node.kill()
    lab.update("other", {"value": "1"})
    node.start()

    wait_until(lambda: is_colocated(lab, ["base", "other"]), 60)
    rows = lab.read("other").read_all()
    assert rows["key"].equals(expected) and rows["value"].unique().to_pylist() == [1]


@pytest.mark.parametrize("event", ["rename", "drop"])
def test_refresh_keeps_its_nodes_once_the_other_array_has_lost_its_name(platform, event):
    source, lab = platform.connect("source"), platform.connect("lab")
    pull_events(lab, "other", colocate_with="base")
    expected_nodes = list_first_nodes(lab, "base")
    lab.rename("base", "renamed") if event == "rename" else lab.drop("base")
    source.write("events", {"key": np.full(50_000, 7)}, mode="append")

    status = lab.refresh("other").wait(60, replicated=True)

    assert status.row_count == 150_000
    assert list_first_nodes(lab, "other") == expected_nodes


def test_refresh_follows_a_replaced_array_but_not_a_reused_name(platform):
    lab = platform.connect("lab")
    pull_events(lab, "other", colocate_with="base")
    pull_events(lab, "sibling", colocate_with="base")
    pull_events(lab, "chained", colocate_with="sibling")
    lab.rename("base", "renamed")
    lab.refresh("renamed").wait(60, replicated=True)
    pull_events(lab, "base", partition_count=5)

    lab.refresh("other").wait(60, replicated=True)
    assert list_owners(lab, "other") == list_owners(lab, "renamed")

    pull_events(lab, "renamed", partition_count=3, replace=True)
    for name in ("other", "sibling", "chained"):
        lab.refresh(name).wait(60, replicated=True)
        assert list_owners(lab, name) == list_owners(lab, "base")


def test_restore_joins_a_base_without_a_colocation_id():
    preload = ["tests.transfer.base_without_group"]
    with shardwire.LocalPlatform({"source": 1, "lab": 3}, preload=preload) as platform:
        platform.connect("source").write("events", {"key": np.arange(100_000)})
        lab = platform.connect("lab")
        pull_events(lab, "base", partition_count=12)
        pull_events(lab, "other", colocate_with="base")
        lab.create_backup("other")
        lab.drop("other")
        lab.drain_node(2)
        lab.cancel_drain(2)

        lab.restore_backup("other")

        assert list_owners(lab, "other") == list_owners(lab, "base")


def test_changes_during_a_rack_outage_neither_wait_for_the_rack_nor_end_the_colocation():
    """OS2, OS3."""
    preload = ["tests.transfer.long_restart_wait"]
    with shardwire.LocalPlatform({"source": 1, "lab": 4}, preload=preload) as platform:
        nodes = [platform.get_node("lab", index) for index in range(4)]
        for index, node in enumerate(nodes):
            node.kill()
            node.config = replace(node.config, failure_domain=f"rack-{index // 2}")
            node.start()
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("events", {"key": np.arange(100_000), "value": np.zeros(100_000, np.int64)})
        pull_events(lab, "base", partition_count=8)
        for name in ("updated", "refreshed"):
            pull_events(lab, name, colocate_with="base")
        expected_nodes = list_first_nodes(lab, "base")

        def has_live_copies(name):
            return all(sorted(each.nodes) == [0, 1] for each in lab.list_partitions(name))

        for node in nodes[2:]:
            node.kill()
        wait_until(lambda: all(map(has_live_copies, ["base", "updated", "refreshed"])), 60)
        lab.update("updated", {"value": "1"}, where="key % 1000 = 0")
        lab.refresh("refreshed").wait(30)
        options = {"partition_by": ["key"], "colocate_with": "base"}
        lab.pull("source", "events", name="pulled", **options).wait(30)
        for node in nodes[2:]:
            node.start()

        wait_until(lambda: is_colocated(lab, ["base", "updated", "refreshed", "pulled"]), 60)
        assert list_first_nodes(lab, "base") == expected_nodes
        assert set(expected_nodes) == {0, 1, 2, 3}
