"""Reading the audit log beside a node that is partly reachable."""

import signal

import pytest

import shardwire
from shardwire.local.signals import signal_processes
from tests.polling import wait_until
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    measure_seconds,
    requires_etcd,
    start_shaped_platform,
)


@pytest.mark.idle_cores
def test_report_includes_a_node_whose_worker_has_stopped():
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        node = platform.get_node("lab", 2)
        signal_processes([node.pids[-1]], signal.SIGSTOP)
        wait_until(lambda: not client.get_status().nodes[2].is_alive)

        assert client.read_audit_log().unreachable_nodes == ()


@pytest.mark.requires_root
@requires_etcd
@pytest.mark.idle_cores
def test_report_is_fast_beside_a_node_that_is_cut_from_the_serving_node():
    with start_shaped_platform({"lab": 4}) as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        platform.network.cut(*([platform.get_node("lab", index).host.index] for index in (0, 2)))

        assert measure_seconds(client.read_audit_log) <= MAX_LATENCY_SECONDS
        assert client.read_audit_log().unreachable_nodes == (2,)
