"""Commands that depend on a node which has lost some or all of its peers."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS
from tests.support.cases import with_control
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_samples,
    measure_seconds,
    requires_etcd,
    requires_root,
    start_shaped_platform,
    wait_until,
)
from tests.transfer.pull_scenarios import connect_to_node

pytestmark = [requires_etcd, requires_root, with_control]

# The node that ranks first for the array "s".
COMMIT_NODE = 1
FAILURE_DETECTION_SECONDS = 4


def write_counters(platform, entry_node):
    client = platform.connect("lab", addresses=[platform.get_addresses("lab")[entry_node]])
    for _ in range(100):
        client.write("s", {"v": np.zeros(1000, np.int64)}, mode="replace")
        if any(set(partition.nodes) == {2, 3} for partition in client.list_partitions("s")):
            return client
    raise AssertionError("no write placed a shard on nodes 2 and 3")


def cut_nodes(platform, node, peers):
    hosts = [each.host.index for each in platform.list_nodes("lab")]
    platform.network.cut([hosts[node]], [hosts[peer] for peer in peers])


def test_update_succeeds_if_commit_node_loses_two_peers(has_trigger):
    """XC3, P3.a: the client's node reaches all nodes. The control cuts all three links."""
    with start_shaped_platform({"lab": 4}) as platform:
        client = write_counters(platform, 0)
        cut_nodes(platform, COMMIT_NODE, [2, 3] if has_trigger else [0, 2, 3])
        time.sleep(FAILURE_DETECTION_SECONDS)
        assert client.update("s", {"v": "v + 1"}) == 1000


def test_query_succeeds_if_entry_node_loses_two_peers(has_trigger):
    """XC3, Q11: the client reaches all nodes. The control cuts all three links."""
    with start_shaped_platform({"lab": 4}) as platform:
        client = write_counters(platform, COMMIT_NODE)
        cut_nodes(platform, COMMIT_NODE, [2, 3] if has_trigger else [0, 2, 3])
        time.sleep(FAILURE_DETECTION_SECONDS)
        assert client.query("SELECT sum(v + 1) AS total FROM s")["total"].to_pylist() == [1000]


@pytest.mark.parametrize(
    "checks_latency",
    [False, pytest.param(True, marks=pytest.mark.idle_cores)],
    ids=["outcome", "latency"],
)
def test_update_fails_over_at_start_of_cut(has_trigger, checks_latency):
    """XC4, C2, P3.a: the control isolates the node from the client too."""
    with start_shaped_platform({"lab": 4}) as platform:
        client, errors = write_counters(platform, 2), []
        cut_nodes(platform, 2, [0, 1, 3]) if has_trigger else platform.get_node("lab", 2).isolate()
        seconds = measure_seconds(
            lambda: errors.append(capture_error(lambda: client.update("s", {"v": "v + 1"})))
        )
        if checks_latency:
            assert seconds < FAILURE_DETECTION_SECONDS + MAX_LATENCY_SECONDS
        else:
            assert errors == [None]


@pytest.mark.idle_cores
@pytest.mark.parametrize("peers", [[2, 3], [0, 2, 3]], ids=["two_peers", "all_peers"])
def test_update_is_prompt_at_start_of_cut(has_trigger, peers):
    with start_shaped_platform({"lab": 4}) as platform:
        client = write_counters(platform, COMMIT_NODE)
        if has_trigger:
            cut_nodes(platform, COMMIT_NODE, peers)
        assert measure_seconds(lambda: client.update("s", {"v": "v + 1"})) < MAX_LATENCY_SECONDS


def test_updates_progress_beside_appends_on_another_commit_node(has_trigger):
    """XC3, P3.a: node 2 cannot reach the commit node of the appends. The control has no cut."""
    with start_shaped_platform({"lab": 4}) as platform, ThreadPoolExecutor(1) as pool:
        appender, updater = write_counters(platform, COMMIT_NODE), connect_to_node(platform, 2)
        if has_trigger:
            cut_nodes(platform, COMMIT_NODE, [2])
        append = partial(appender.write, "s", {"v": [0]}, mode="append")
        with collect_samples(append, 0), collect_samples(append, 0):
            updates = pool.submit(lambda: [updater.update("s", {"v": "v + 1"}) for _ in range(5)])
            assert wait_until(updates.done, 30)
        total = updater.query("SELECT sum(v) AS total FROM s")["total"].to_pylist()
        assert total == [sum(updates.result())]


def test_commit_copies_rows_from_responsive_holder(has_trigger):
    """XC3: only node 2 reaches node 1, whose copies the commit replaces. The control has no cut."""
    with start_shaped_platform({"lab": 4}) as platform:
        client, columns = connect_to_node(platform, 3), {"v": np.arange(200_000)}
        client.write("s", columns)
        if has_trigger:
            cut_nodes(platform, COMMIT_NODE, [0, 3])
        for _ in range(8):
            seconds = measure_seconds(lambda: client.write("s", columns, mode="replace"))
            assert seconds < FETCH_TIMEOUT_SECONDS
