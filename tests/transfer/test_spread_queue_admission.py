"""Admission of a long queue whose pulls have different coordinators."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    collect_latencies,
    requires_etcd,
    wait_until,
)
from tests.transfer.pull_scenarios import connect_to_node

PULL_COUNT = 300
# Between 2 s and this, the failure is expected (JO31).
MAX_BURST_LATENCY_SECONDS = 5


@requires_etcd
@pytest.mark.skipif("not config.getoption('full_scale')", reason="needs --full-scale")
@with_control
def test_raised_limit_admits_pulls_of_all_coordinators(has_trigger):
    """XC6, P3.a, P4.b. In the control, one node coordinates all pulls."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, catalog="etcd") as platform:
        mother = platform.connect("mother")
        clients = [connect_to_node(platform, index) for index in range(3)]
        mother.write("events", {"x": range(10)})
        clients[1].write("small", {"v": [0]})
        mother.limit_destination("lab", max_transfers=0)

        def start_pull(index):
            clients[index % 3 if has_trigger else 0].pull("mother", "events", name=f"copy{index}")

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(start_pull, range(PULL_COUNT)))
        with collect_latencies(lambda: clients[1].update("small", {"v": "v + 1"})) as latencies:
            mother.limit_destination("lab", max_transfers=PULL_COUNT)
            wait_until(lambda: len(clients[1].list_arrays()) > PULL_COUNT, 90)
        states = Counter(each.last_status.state for each in clients[1].list_transfers())
        print(f"{states=}, {max(latencies)=}, {sum(latencies)=}")
        assert states == {"committed": PULL_COUNT}
        assert max(latencies) < MAX_BURST_LATENCY_SECONDS
        if max(latencies) > MAX_LATENCY_SECONDS:
            pytest.xfail("JO31: an update exceeds 2 s beside a burst of pulls")
