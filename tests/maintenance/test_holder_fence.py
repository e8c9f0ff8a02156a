"""A holder changes between a writer's last check and its commit."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import shardwire
from tests.polling import wait_until


@pytest.fixture
def platform():
    preload = ["tests.maintenance.suspended_commits"]
    with shardwire.LocalPlatform({"mother": 1, "lab": 3}, preload=preload) as platform:
        yield platform


def run_with_fault(platform, publish_array, inject_fault):
    """Call inject_fault with a holder, while another node is about to commit publish_array."""
    nodes = platform.list_nodes("lab")
    markers = [Path(node.config.state_directory, "suspended-commit") for node in nodes]

    def resume_commits():
        for marker in markers:
            marker.unlink(missing_ok=True)
        return result.done()

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(publish_array)
        try:
            wait_until(lambda: any(map(Path.exists, markers)))
            holder = nodes[1 if markers[2].exists() else 2]
            inject_fault(holder)
        finally:
            wait_until(resume_commits)
    result.result()
    return holder


def reboot_node(node):
    node.kill(wipe=True)
    node.start()


def test_write_avoids_a_node_that_was_drained_before_its_commit(platform, events):
    client = platform.connect("lab")
    drained = run_with_fault(
        platform,
        lambda: client.write("suspended", events, replicas=1),
        lambda node: client.drain_node(node.config.node, timeout=60),
    )
    drained.kill(wipe=True)
    assert client.read("suspended").read_all().equals(events)


def test_write_fails_if_its_only_copy_was_lost_before_its_commit(platform, events):
    client = platform.connect("lab")
    with pytest.raises(shardwire.DataUnavailableError):
        run_with_fault(platform, lambda: client.write("suspended", events, replicas=1), reboot_node)
    assert client.list_arrays() == []


def test_pull_replaces_the_rows_that_were_lost_before_its_commit(platform, events):
    platform.connect("mother").write("events", events)
    client = platform.connect("lab")
    transfer = client.pull("mother", "events", name="suspended", replicas=1)
    run_with_fault(platform, lambda: transfer.wait(60), reboot_node)
    assert client.read("suspended").read_all().equals(events)


def test_staged_append_and_later_changes_avoid_drained_nodes(cluster, events):
    client = cluster.client
    client.write("events", events[:10])
    with client.begin_write("events", events.schema, 4, mode="append") as write:
        parts = [events[10 + 1000 * index :][:1000] for index in range(4)]
        shards = [client.stage_shard(write.handle, *item) for item in enumerate(parts)]
        for index in (2, 3):
            client.drain_node(index, timeout=60)
        write.commit(shards)
    for row in range(4010, 4020):
        client.write("events", events[row : row + 1], mode="append")
    client.delete("events", where="event_id < 5")
    for index in (2, 3):
        cluster.get_node(index).kill(wipe=True)

    assert cluster.get_under_replicated_bytes() == 0
    cluster.assert_array_equals("events", events[5:4020])
