"""Operators' commands under faults. Each `control` case omits the trigger."""

import signal
import subprocess
import time
from contextlib import suppress

import pytest

import shardwire
from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal
from tests.operations.test_operator_tools import EXECUTABLE
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    requires_etcd,
    requires_root,
    wait_until,
)

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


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


@with_control
def test_reload_refuses_certificate_of_another_node(create_cluster, has_trigger):
    """S10: the trigger reloads node 0's key pair on node 1, and the control a malformed file."""
    cluster, expected = create_cluster(2), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
    for name in ("tls.crt", "tls.key"):
        content = (cluster.get_node_directory(0) / name).read_text() if has_trigger else "invalid"
        (cluster.get_node_directory(1) / name).write_text(content)

    cluster.processes[1].send_signal(signal.SIGHUP)
    time.sleep(1)

    with cluster.connect(timeout=5) as client:
        assert_rows_equal(client, "events", expected)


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
