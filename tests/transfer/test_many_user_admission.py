"""Admission of a long queue whose pulls have different owners."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

import shardwire
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    collect_latencies,
    requires_etcd,
    wait_until,
)
from tests.transfer.pull_scenarios import connect_to_node

PULL_COUNT = 300


@requires_etcd
@pytest.mark.skipif("not config.getoption('full_scale')", reason="needs --full-scale")
@pytest.mark.idle_cores
@pytest.mark.parametrize("user_count", [20, 1], ids=["trigger", "control"])
def test_raised_limit_admits_pulls_of_many_users(user_count):
    """ZH1 (XC6), P3.a, P4.b: the slots of a node must not grow with the number of users."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, catalog="etcd") as platform:
        mother, lab = platform.connect("mother"), connect_to_node(platform, 1)
        clients = []
        for user in (f"user{index}" for index in range(user_count)):
            token = lab.create_user(user)
            lab.grant_access("write", "*", user=user)
            credentials = replace(platform.get_credentials("lab"), token=token)
            for address in platform.get_addresses("lab"):
                clients.append(shardwire.connect(addresses=[address], credentials=credentials))
        mother.write("events", {"x": range(10)})
        lab.write("small", {"v": [0]})
        mother.limit_destination("lab", max_transfers=0)

        def start_pull(index):
            clients[index % len(clients)].pull("mother", "events", name=f"copy{index}")

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(start_pull, range(PULL_COUNT)))
        with collect_latencies(lambda: lab.update("small", {"v": "v + 1"})) as latencies:
            mother.limit_destination("lab", max_transfers=PULL_COUNT)
            wait_until(lambda: len(lab.list_arrays()) > PULL_COUNT, 75)
        states = Counter(each.last_status.state for each in lab.list_transfers())
        assert states == {"committed": PULL_COUNT}
        assert max(latencies) < MAX_LATENCY_SECONDS
