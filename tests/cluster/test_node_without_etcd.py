"""Changes and writes beside a node that has lost only its link to etcd."""

import contextlib
import time

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from chaos.node_faults import cut_from_etcd
from shardwire.arrays.messages import DESCRIBE_ARRAY, DescribeRequest
from shardwire.model.metadata import list_holders
from tests.polling import wait_until
from tests.support.cases import with_control
from tests.support.platforms import requires_etcd, start_shaped_platform

pytestmark = [pytest.mark.requires_root, requires_etcd]


def build_table(row_count):
    values = np.random.default_rng(0).integers(0, 1 << 60, row_count)
    return pa.table({"k": np.arange(row_count), "x": values})


@contextlib.contextmanager
def isolate_node(_platform, node):
    """Drop all packets of `node`, which includes those that cut_from_etcd drops."""
    node.isolate()
    try:
        yield
    finally:
        node.reconnect()


@with_control
def test_changes_continue_while_one_node_lacks_etcd(has_trigger):
    """The array uses 12% of the memory. The control cuts all links of the same node."""
    inject_fault = cut_from_etcd if has_trigger else isolate_node
    with start_shaped_platform({"lab": 4}, node_memory_bytes=64 << 20) as platform:
        client, table, errors = platform.connect("lab"), build_table(1_000_000), []
        client.write("events", table)
        calls = 24 * [("update", lambda: client.update("events", {"x": "x + 1"}))]
        calls += [
            ("pull", lambda: client.pull("lab", "events", name="pulled").wait(30)),
            ("write", lambda: client.write("written", table)),
        ]
        with inject_fault(platform, platform.get_node("lab", 2)):
            for name, call in calls:
                try:
                    call()
                except shardwire.ShardwireError as error:
                    errors.append((name, type(error).__name__))
                time.sleep(1)
            used_bytes = {node.node: node.used_bytes for node in client.get_status().nodes}
        assert not errors, f"{len(errors)} of {len(calls)} calls failed, with {used_bytes=}"


@pytest.mark.idle_cores
@with_control
def test_small_writes_take_under_two_seconds_while_one_node_lacks_etcd(has_trigger):
    """Times are measured from 5 s after the fault. The control cuts all links of the node."""
    inject_fault = cut_from_etcd if has_trigger else isolate_node
    with start_shaped_platform({"mother": 4, "lab": 1}, node_memory_bytes=512 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        table = build_table(300_000)
        mother.write("events", build_table(4_000_000))
        mother.write("small", table)
        mother.limit_destination("lab", node_mbit=1)
        transfer, durations = lab.pull("mother", "events"), []
        with inject_fault(platform, platform.get_node("mother", 2)):
            time.sleep(5)
            deadline = time.monotonic() + 12
            while (start_time := time.monotonic()) < deadline:
                mother.write("small", table, mode="replace")
                durations.append(round(time.monotonic() - start_time, 1))
                time.sleep(1)
            assert transfer.get_status().state == "streaming"
        assert max(durations) <= 2, f"writes of {table.nbytes} bytes took {durations} s"


def test_copies_leave_a_node_without_etcd_until_its_link_returns():
    with start_shaped_platform({"lab": 4}, min_shard_bytes=0) as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        table = build_table(40_000)

        def get_holders(name):
            version = client._session.control.call(DESCRIBE_ARRAY, DescribeRequest(name, None))
            return list_holders(version.shards)

        def write_array(name, **options):
            client.write(name, table, mode="replace", **options)
            return get_holders(name)

        assert 2 in write_array("single", replicas=1) & write_array("double")
        write_array("saved", replicas=4)
        client.create_backup("saved")
        with cut_from_etcd(platform, platform.get_node("lab", 2)):
            wait_until(lambda: 2 not in write_array("new"), interval=0.5)
            # No other node has these rows yet.
            assert client.read("single").read_all().equals(table)
            assert client.get_status().unavailable_row_count == 0
            # These copies need the node's failure domain.
            assert write_array("everywhere", replicas=4) == {0, 1, 2, 3}
            client.restore_backup("saved", new_name="restored")
            client.pull("lab", "new", name="pulled", replicas=4).wait(60, replicated=True)
            assert get_holders("restored") == get_holders("pulled") == {0, 1, 2, 3}

            wait_until(lambda: 2 not in get_holders("single") | get_holders("double"), interval=0.5)
            # Node 2 probes node 3, but cannot report it.
            platform.get_node("lab", 3).kill()
            wait_until(lambda: "node 3 does not answer" in platform.get_node("lab", 1).read_log())
            platform.get_node("lab", 3).start()

        wait_until(lambda: 2 in write_array("new"), interval=0.5)
        for name in ("single", "double", "everywhere", "restored", "pulled"):
            assert client.read(name).read_all().equals(table)
