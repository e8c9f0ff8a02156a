"""A source cluster in which only some nodes were reloaded after `shardwire trust`."""

import signal

import pyarrow as pa
import pytest

import shardwire
from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.operations.test_operator_tools import run_command
from tests.support.platforms import capture_error, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
def test_pulls_avoid_source_node_that_missed_reload(create_cluster, has_trigger):
    """HO1 (T2): the first call of each destination node goes to a random source node."""
    source, destination = create_cluster(2), create_cluster(3, name="lab", start=False)
    run_command("trust", source.directory, destination.directory)
    destination.start_all()
    destination.wait_until_healthy()
    expected = pa.table({"id": range(200_000)})
    # Only node 0 answers, so that every destination node selects it for later calls.
    source.stop_node(1)
    for node in range(3):
        with (
            destination.connect_to_node(node, timeout=20) as client,
            pytest.raises(shardwire.PermissionDeniedError, match="does not trust"),
        ):
            client.pull("mother", "events")
    source.start_nodes(1)
    source.wait_until_healthy()
    if not has_trigger:
        source.processes[0].send_signal(signal.SIGHUP)
    with source.connect_to_node(1 if has_trigger else 0) as client:
        client.write("events", expected)
        assert wait_until(
            lambda: not capture_error(lambda: client.grant_access("read", "*", cluster="lab")), 20
        )

    with destination.connect_to_node(0, timeout=20) as client:
        client.pull("mother", "events").wait(40, replicated=True)
        assert_rows_equal(client, "events", expected)
    with destination.connect_to_node(1, timeout=20) as client:
        client.pull("mother", "events", name="keyed", keys=expected[1:]).wait(40, replicated=True)
        assert_rows_equal(client, "keyed", expected[1:])
    with destination.connect_to_node(2, timeout=20) as client:
        assert client.list_arrays(cluster="mother") == ["events"]
