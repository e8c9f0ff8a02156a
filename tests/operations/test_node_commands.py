"""The commands that drain, remove and limit nodes, under faults."""

import subprocess
import time
from contextlib import suppress

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.deployments import EXECUTABLE, run_command
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    requires_etcd,
    requires_root,
    wait_until,
)

pytestmark = requires_etcd


@with_control
def test_cancel_ends_drain_that_is_still_waiting(create_cluster, has_trigger):
    """O3: each poll of a waiting `drain` sets the flag again, which undoes `drain --cancel`."""
    cluster = create_cluster(2)
    with cluster.connect() as client:
        client.write("events", {"x": [1]})  # Two copies in two domains, so the drain cannot end.
        command = [EXECUTABLE, "drain", "1", "-p", cluster.profile]
        with subprocess.Popen(command) as drain:
            try:
                assert wait_until(lambda: client.get_status().nodes[1].is_draining, 30)
                if not has_trigger:
                    drain.kill()
                assert "is active" in cluster.run_command("drain", 1, "--cancel").stdout
                time.sleep(2)
            finally:
                drain.kill()

        assert not client.get_status().nodes[1].is_draining


@requires_root
@with_control
def test_delete_lost_rows_keeps_rows_of_live_nodes(has_trigger):
    """O12: one cut link between two live nodes makes the call delete readable shards."""
    name = "events_0"  # Its commit node is node 4.
    options = {"catalog": "etcd", "link_mbit": 1000, "node_memory_bytes": 512 << 20}
    with shardwire.LocalPlatform({"mother": 5}, **options) as platform:
        client = platform.connect("mother", addresses=[platform.get_addresses("mother")[0]])
        client.write(name, generate_random_table(120))
        for index in (1, 2):
            platform.get_node("mother", index).kill(wipe=True)
        time.sleep(3)
        if has_trigger:
            platform.network.cut(*([platform.get_node("mother", n).host.index] for n in (3, 4)))
        expected_count = sum(map(len, client.describe(name).unavailable_ranges))

        capture_error(lambda: client.delete_lost_rows(name, include_unavailable=True))

        assert [each.node for each in client.get_status().nodes if each.is_alive] == [0, 3, 4]
        deleted_count = 15_000_000 - client.describe(name).row_count
        assert deleted_count == expected_count or (has_trigger and deleted_count == 0)


@requires_root
def test_delayed_cancellation_does_not_undo_a_drain():
    with shardwire.LocalPlatform({"mother": 3}, catalog="etcd", link_mbit=1000) as platform:
        client = platform.connect("mother", addresses=platform.get_addresses("mother")[1:2])
        client.list_arrays()
        node = platform.get_node("mother", 1)
        node.isolate()
        client.cancel_drain(2)
        with suppress(TimeoutError, shardwire.DataUnavailableError):
            client.drain_node(2, timeout=0)
        node.reconnect()
        time.sleep(4)

        assert client.get_status().nodes[2].is_draining


@with_control
def test_removed_node_stops_if_it_starts_before_etcd(create_cluster, has_trigger):
    """O4, O1: a removed node that starts without a catalog keeps running, and serves users."""
    cluster = create_cluster(3)
    cluster.run_command("drain", 2)
    cluster.remove_drained_node(2)
    if has_trigger:
        cluster.kill_process("etcd")
    cluster.start_process(2, [EXECUTABLE, "node", "node.toml"], cluster.get_node_directory(2))
    if has_trigger:
        time.sleep(12)
        cluster.start_etcd()

    has_exited = wait_until(lambda: cluster.processes[2].poll() is not None, 20)

    with cluster.connect_to_node(2, timeout=3) as client:
        assert has_exited, f"write error: {capture_error(lambda: client.write('e', {'x': [1]}))}"


@with_control
def test_outbound_limit_without_options_keeps_limits(has_trigger):
    """T10: `outbound limit CLUSTER` reads like a query, but removes both limits."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=128 << 20) as platform:
        command = "outbound", "limit", "lab", "-p", platform.get_profile_path("mother")
        platform.connect("mother").write("events", generate_random_table(16))
        run_command(*command, "--node-mbit", 4)
        if has_trigger:
            run_command(*command, check=False)

        transfer = platform.connect("lab").pull("mother", "events")

        with pytest.raises(TimeoutError):
            transfer.wait(5)
