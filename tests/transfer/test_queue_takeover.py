"""The takeover of a long queue delays no other command."""

import time

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import MAX_LATENCY_SECONDS, collect_latencies, requires_etcd
from tests.transfer.pull_scenarios import connect_to_node, write_ids

pytestmark = [requires_etcd, with_control]


@pytest.mark.idle_cores
def test_commands_are_prompt_during_takeover_of_queued_pulls(has_trigger):
    """B3: the restart of one node, which coordinates a long queue, delays no small update."""
    with shardwire.LocalPlatform({"mother": 3, "lab": 3}, catalog="etcd") as platform:
        write_ids(platform).limit_destination("lab", max_transfers=0)
        lab, other_lab = connect_to_node(platform, 0), connect_to_node(platform, 1)
        lab.write("small", {"x": [1]})
        for index in range(500):
            lab.pull("mother", "events", name=f"slice{index}")
        node = platform.get_node("lab", 0 if has_trigger else 2)
        with collect_latencies(
            lambda: other_lab.update("small", {"x": "x + 1"}, where="x > 0")
        ) as latencies:
            node.kill()
            node.start()
            time.sleep(15)
        print(f"seconds={max(latencies):.1f}")
        assert max(latencies) < MAX_LATENCY_SECONDS
