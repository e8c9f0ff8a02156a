"""Adding, draining and removing nodes while the cluster serves."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

from shardwire import InvalidRequestError


def test_node_is_replaced_during_appends_and_a_pinned_read(cluster, events):
    client = cluster.client
    client.write("events", events)
    client.write("single", events, replicas=1)
    client.write("dropped", events, replicas=1)
    pinned_reader = client.read("dropped")
    client.drop("dropped")
    must_stop = threading.Event()

    def append_rows():
        parts = [events]
        while not must_stop.wait(0.01):
            parts.append(events.slice(len(parts) * 10, 10))
            client.write("events", parts[-1], mode="append")
        return pa.concat_tables(parts)

    with ThreadPoolExecutor(1) as pool:
        appender = pool.submit(append_rows)
        try:
            cluster.platform.add_node("mother")
            client.drain_node(1, timeout=60)
            cluster.wait_until(lambda: cluster.list_used_bytes()[1] == 0)
            cluster.get_node(1).kill(wipe=True)
            assert cluster.get_under_replicated_bytes() == 0
            cluster.wait_until(lambda: try_remove_node(client, 1))
        finally:
            must_stop.set()

    nodes = client.get_status().nodes
    assert [node.node for node in nodes] == [0, 2, 3, 4]
    assert nodes[-1].used_bytes > 0
    assert pinned_reader.read_all().equals(events)
    cluster.assert_array_equals("single", events)
    cluster.get_node(2).kill(wipe=True)
    cluster.assert_array_equals("events", appender.result())
    cluster.assert_no_leak_after_drop()


def try_remove_node(client, node):
    """Removal is refused until the cluster has noticed that the node stopped."""
    try:
        client.remove_node(node)
    except InvalidRequestError as error:
        assert "is running" in str(error)
        return False
    return True
