import pytest

import shardwire
from tests.polling import wait_until
from tests.transfer.support import (
    assert_array_equal,
    build_events,
    build_noise,
    throttle_transfers,
    wait_for_progress,
)

OLD_ROWS, NEW_ROWS = slice(0, 400_000), slice(60_000, 500_000)
NEW_WHERE = "event_id >= 60000"


@pytest.fixture
def events(clusters):
    table = build_events(500_000)
    clusters.mother.write("events", table)
    clusters.lab.pull("mother", "events", where="event_id < 400000").wait(replicated=True)
    return table


def get_marker_path(clusters, transfer_id):
    return clusters.platform.directory / transfer_id


def choose_receiver(clusters, transfer):
    return clusters.get_node("lab", (transfer.last_status.coordinator + 1) % 3)


def assert_survives_another_loss(clusters, lost_node, expected):
    next(n for n in clusters.platform.list_nodes("lab") if n is not lost_node).kill(wipe=True)
    assert_array_equal(clusters.lab, "events", expected)


@pytest.mark.parametrize("fault", ["restart", "wipe", "loss", "coordinator", "source"])
def test_node_fails_during_a_refresh(clusters, events, fault):
    with throttle_transfers(clusters.mother, node_mbit=2):
        transfer = clusters.lab.refresh("events", where=NEW_WHERE, stall_timeout=9)
        wait_for_progress(transfer, 0.6)
        assert_array_equal(clusters.lab, "events", events[OLD_ROWS])
        node = {
            "coordinator": clusters.get_node("lab", transfer.last_status.coordinator),
            "source": clusters.get_node("mother", 3),
        }.get(fault, choose_receiver(clusters, transfer))
        node.kill(wipe=fault != "restart")
        if fault in ("restart", "wipe"):
            node.start()

    status = transfer.wait(60, replicated=True)

    assert status.reused_row_count > (300_000 if fault in ("restart", "source") else 150_000)
    assert_survives_another_loss(clusters, node, events[NEW_ROWS])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_node_is_lost_just_after_the_commit(clusters, events, is_restarted):
    options = {"transfer_id": f"suspended.refresh.{is_restarted}", "stall_timeout": 9}
    transfer = clusters.lab.refresh("events", where=NEW_WHERE, **options)
    assert not transfer.wait().is_replicated
    clusters.mother.drop("events")
    node = choose_receiver(clusters, transfer)
    node.kill(wipe=True)
    if is_restarted:
        node.start()
    get_marker_path(clusters, transfer.id).touch()

    transfer.wait(60, replicated=True)

    assert_survives_another_loss(clusters, node, events[NEW_ROWS])


def test_cancelled_refresh_leaves_the_array_with_all_copies(clusters, events):
    with throttle_transfers(clusters.mother, node_mbit=1):
        transfer = clusters.lab.refresh("events", where=NEW_WHERE)
        wait_for_progress(transfer, 0.6)
        transfer.cancel()
    with pytest.raises(shardwire.TransferFailedError):
        transfer.wait()
    wait_until(lambda: not clusters.mother.get_status().pin_count)

    assert_survives_another_loss(clusters, None, events[OLD_ROWS])


@pytest.mark.parametrize("event", ["drop", "rename"])
def test_refresh_does_not_bring_back_an_array(clusters, events, event):
    """KA49. Neither does its retry."""
    lab = clusters.lab
    options = {"where": NEW_WHERE, "transfer_id": f"barrier.{event}"}
    transfer = lab.refresh("events", **options)
    marker = get_marker_path(clusters, transfer.id)
    wait_until(marker.exists)
    lab.drop("events") if event == "drop" else lab.rename("events", "renamed")
    marker.unlink()

    with pytest.raises(shardwire.TransferFailedError, match="dropped or renamed"):
        transfer.wait(60)
    retry = lab.refresh("events", **options)
    wait_until(marker.exists)
    marker.unlink()
    with pytest.raises(shardwire.TransferFailedError, match="dropped or renamed"):
        retry.wait(60)

    wait_until(lambda: not clusters.mother.get_status().pin_count)
    assert lab.list_arrays() == ([] if event == "drop" else ["renamed"])
    if event == "rename":
        assert_array_equal(lab, "renamed", events[OLD_ROWS])


def test_reused_rows_outlive_a_drop_of_the_array(clusters, events):
    lab = clusters.lab
    options = {"where": NEW_WHERE, "replace": True, "transfer_id": "barrier.refresh"}
    transfer = lab.pull("mother", "events", **options)
    marker = get_marker_path(clusters, transfer.id)
    wait_until(marker.exists)
    # Every node frees its share of this array in a collection pass that follows both drops.
    lab.write("later", build_noise(3_000_000))
    used_bytes = [node.used_bytes for node in lab.get_status().nodes]
    lab.drop("events")
    lab.drop("later")
    wait_until(lambda: all(n.used_bytes < used_bytes[n.node] - 8e6 for n in lab.get_status().nodes))
    marker.unlink()

    assert transfer.wait(replicated=True).reused_row_count > 300_000
    assert_survives_another_loss(clusters, None, events[NEW_ROWS])


def test_refresh_reuses_the_copies_that_rebalancing_has_moved():
    with shardwire.LocalPlatform({"mother": 3, "lab": 3}) as platform:
        mother, lab, table = (
            platform.connect("mother"),
            platform.connect("lab"),
            build_noise(12_000_000),
        )
        mother.write("noise", table)
        lab.pull("mother", "noise").wait(replicated=True)
        for client in (mother, lab):
            platform.add_node(client.cluster)
        wait_until(
            lambda: all(
                40e6 < n.used_bytes < 56e6 for c in (mother, lab) for n in c.get_status().nodes
            )
        )

        status = lab.refresh("noise", where="x IS NOT NULL").wait(replicated=True)

        assert status.reused_row_count > 0.9 * status.row_count
        assert {
            shard.node for shard in lab.describe("noise").shards if shard.stop > shard.start
        } == {0, 1, 2, 3}
        assert_array_equal(lab, "noise", table)


def test_refresh_reuses_the_copies_that_repair_has_moved():
    with shardwire.LocalPlatform({"mother": 2, "lab": 4}) as platform:
        mother, lab, table = (
            platform.connect("mother"),
            platform.connect("lab"),
            build_events(500_000),
        )
        mother.write("events", table)
        lab.pull("mother", "events", where="event_id < 495000").wait(replicated=True)
        lab.drain_node(1)
        platform.get_node("lab", 1).kill(wipe=True)

        status = lab.refresh("events", where="event_id >= 5000").wait(replicated=True)

        assert status.reused_row_count > 0.95 * status.row_count
        platform.get_node("lab", 2).kill(wipe=True)
        assert_array_equal(lab, "events", table[5000:])


@pytest.mark.parametrize("operation", ["refresh", "drop"])
def test_pinned_version_is_replicated_after_its_retirement(clusters, operation):
    lab, table = clusters.lab, build_events(100_000)
    clusters.mother.write("events", table)
    transfer = lab.pull("mother", "events", transfer_id=f"suspended.{operation}", stall_timeout=9)
    transfer.wait(60)
    node = choose_receiver(clusters, transfer)
    with lab.pin_version("events") as pinned:
        node.kill(wipe=True)
        node.start()
        getattr(lab, operation)("events")
        wait_until(
            lambda: not lab.list_arrays() or lab.describe("events").version != pinned.version
        )
        get_marker_path(clusters, transfer.id).touch()
        transfer.wait(60, replicated=True)
        clusters.get_node("lab", (node.config.node + 1) % 3).kill(wipe=True)
        assert lab.read("events", version=pinned.version).read_all().num_rows == len(table)
