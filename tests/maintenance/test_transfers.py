"""Collection and repair while a transfer runs."""

import time

import pyarrow.compute as pc


def test_pin_on_a_dropped_array_keeps_only_the_slice_and_survives_a_recount(cluster, events):
    columns, threshold = ["event_id", "value"], events["event_id"][300_000].as_py()
    expected = events.filter(pc.field("event_id") >= threshold).select(columns)
    cluster.client.write("events", events)
    full_bytes = sum(cluster.list_used_bytes())

    # Without these nodes the transfer is accepted but cannot finish its count.
    stopped_nodes = [cluster.get_node(index) for index in (1, 2, 3)]
    for node in stopped_nodes:
        node.kill()
    lab = cluster.platform.connect("lab")
    transfer = lab.pull("mother", "events", columns=columns, where=f"event_id >= {threshold}")
    receiver = cluster.platform.get_node("lab", 0)
    receiver.kill()
    cluster.client.drop("events")
    for node in stopped_nodes:
        node.start()
    cluster.wait_until(lambda: sum(cluster.list_used_bytes()) < full_bytes / 6)

    # Node 3 owns the slice. It restores pruned extents, and then has the only copy of some.
    cluster.get_node(3).kill(wipe=True)
    cluster.get_node(3).start()
    cluster.wait_until_replicated()
    cluster.get_node(2).kill(wipe=True)
    receiver.start()
    transfer.wait(60)
    assert lab.read("events").read_all().equals(expected)
    cluster.assert_no_leak_after_drop()


def test_pin_on_a_dropped_array_keeps_the_keys_and_their_column(cluster, events):
    cluster.client.write("events", events)
    full_bytes = sum(cluster.list_used_bytes())
    cluster.client.limit_destination("lab", max_transfers=0)
    lab = cluster.platform.connect("lab")
    keys = {"EVENT_ID": events["event_id"][::7]}
    transfer = lab.pull("mother", "events", columns=["value"], keys=keys)
    cluster.client.drop("events")
    cluster.wait_until(lambda: sum(cluster.list_used_bytes()) < full_bytes / 4)

    cluster.client.limit_destination("lab")
    transfer.wait(60)
    assert lab.read("events").read_all().equals(events.select(["value"])[::7])
    cluster.assert_no_leak_after_drop()


def test_idle_nodes_keep_only_the_slice_of_a_dropped_array(cluster, events):
    cluster.client.write("events", events)
    full_bytes = sum(cluster.list_used_bytes())
    cluster.client.limit_destination("lab", max_transfers=0)
    lab = cluster.platform.connect("lab")
    transfer = lab.pull("mother", "events", columns=["value"])
    # The passes that the write has caused end, and leave every node idle.
    time.sleep(12)
    cluster.client.drop("events")
    cluster.wait_until(lambda: sum(cluster.list_used_bytes()) < full_bytes / 4, timeout=30)

    cluster.client.limit_destination("lab")
    transfer.wait(60)
    assert lab.read("events").read_all().equals(events.select(["value"]))
    cluster.assert_no_leak_after_drop()


def test_transfer_follows_the_rows_of_a_drained_sender(cluster, events):
    cluster.client.write("events", events, replicas=1)
    cluster.client.limit_destination("lab", node_mbit=8)
    lab = cluster.platform.connect("lab")
    transfer = lab.pull("mother", "events", stall_timeout=30)
    cluster.wait_until(lambda: transfer.get_status().wire_bytes > 0)
    receiver = cluster.platform.get_node("lab", 0)
    receiver.pause()
    cluster.client.drain_node(3, timeout=60)
    cluster.get_node(3).kill(wipe=True)
    receiver.resume()
    transfer.wait(60)
    assert lab.read("events").read_all().equals(events)


def test_replication_bypasses_a_paused_node(cluster, events):
    cluster.platform.connect("lab").write("events", events)
    cluster.get_node(3).pause()
    transfer = cluster.client.pull("lab", "events", partition=[1, 1, 1, 0])
    assert transfer.wait(60, replicated=True).is_replicated
    cluster.get_node(3).kill(wipe=True)
    cluster.get_node(1).kill(wipe=True)
    cluster.assert_array_equals("events", events)
    cluster.assert_no_leak_after_drop()
