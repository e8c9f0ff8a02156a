"""Commands whose rows are reachable from the client's node while that node has lost other links."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from shardwire import DataUnavailableError, OutcomeUnknownError
from shardwire.local.network import enter_namespace
from tests.support.cases import with_control
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    measure_seconds,
    requires_etcd,
    requires_root,
    start_shaped_platform,
)
from tests.transfer.pull_scenarios import connect_to_node

pytestmark = [requires_etcd, requires_root, with_control]


def write_small_array(client, holders, replicas=2):
    """Store one row on `holders`, and return a query of it."""
    name = f"small{min(holders)}"
    for _ in range(100):
        client.write(name, {"v": np.arange(1000)}, mode="replace", replicas=replicas)
        client.delete(name, where=f"v <> {250 * min(holders) + 100}")
        client.update(name, {"v": "0"})
        partitions = [each for each in client.list_partitions(name) if each.rows]
        if {node for each in partitions for node in each.nodes} == holders:
            client.query(sql := f"SELECT sum(v + 1) AS total FROM {name}")
            return sql
    raise AssertionError(f"no write placed array {name!r} on {holders=}")


def query_distributed_array(platform):
    """Make each node call all of its peers."""

    def query_node(index):
        client = connect_to_node(platform, index, timeout=6)
        capture_error(lambda: client.query("SELECT sum(v + 1) FROM distributed"))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(query_node, range(len(platform.list_nodes("lab")))))


def test_query_of_reachable_rows_succeeds_during_split(has_trigger):
    """ZC1, Q11: each client's node reaches both holders. The control has no split."""
    with start_shaped_platform({"lab": 4}) as platform, ThreadPoolExecutor(2) as pool:
        clients = [connect_to_node(platform, index) for index in (0, 2)]
        statements = list(map(write_small_array, clients, [{0, 1}, {2, 3}]))
        clients[0].write("distributed", {"v": np.arange(1000)}, replicas=1)
        hosts = [node.host.index for node in platform.list_nodes("lab")]
        if has_trigger:
            platform.network.cut(hosts[:2], hosts[2:])
        query_distributed_array(platform)

        def repeat_query(client, sql):
            for _ in range(40):
                assert client.query(sql)["total"].to_pylist() == [1]
                time.sleep(0.1)

        list(pool.map(repeat_query, clients, statements))


@pytest.mark.xfail(
    reason="ZC1: updates run only on the side that is not reported as failed",
    raises=(DataUnavailableError, OutcomeUnknownError),
    strict=False,
)
def test_update_of_reachable_rows_succeeds_during_split(has_trigger):
    """ZC1."""
    with start_shaped_platform({"lab": 4}) as platform, ThreadPoolExecutor(2) as pool:
        clients = [connect_to_node(platform, index, timeout=15) for index in (0, 2)]
        list(map(write_small_array, clients, [{0, 1}, {2, 3}]))
        clients[0].write("distributed", {"v": np.arange(1000)}, replicas=1)
        hosts = [node.host.index for node in platform.list_nodes("lab")]
        if has_trigger:
            platform.network.cut(hosts[:2], hosts[2:])
        query_distributed_array(platform)

        def update_array(client, name):
            return client.update(name, {"v": "v + 1"})

        assert list(pool.map(update_array, clients, ["small0", "small2"])) == [1, 1]


def test_query_meets_latency_limit_if_client_reaches_one_node(has_trigger):
    """ZC2, P3.a: node 0 has the row, and has lost node 1. The control cuts only the client."""
    with start_shaped_platform({"lab": 4}) as platform, ThreadPoolExecutor(1) as pool:
        client = connect_to_node(platform, 0)
        sql = write_small_array(client, {0}, replicas=1)
        client.write("distributed", {"v": np.arange(1000)}, replicas=1)
        hosts = [node.host.index for node in platform.list_nodes("lab")]
        (client_host,) = platform.network.add_hosts(1)
        platform.network.cut([client_host.index], hosts[1:])
        if has_trigger:
            platform.network.cut([hosts[0]], [hosts[1]])
        query_distributed_array(platform)

        def measure_latencies():
            enter_namespace(client_host.namespace)
            client = connect_to_node(platform, 0)
            return [measure_seconds(lambda: client.query(sql)) for _ in range(3)]

        assert min(pool.submit(measure_latencies).result()) < MAX_LATENCY_SECONDS
