"""The latency of listings that ask every node, while one node is paused."""

import time

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import MAX_LATENCY_SECONDS, measure_seconds, requires_etcd

pytestmark = requires_etcd


def build_table(row_count):
    values = np.random.default_rng(0).integers(0, 1 << 60, row_count)
    return pa.table({"k": np.arange(row_count), "x": values})


@with_control
@pytest.mark.idle_cores
@pytest.mark.parametrize("command", ["list_tags", "read_audit_log"])
def test_listing_takes_under_two_seconds_beside_a_paused_node(command, has_trigger):
    """The control kills the same node instead.

    list_tags is called before the node is reported as failed, and read_audit_log after that.
    """
    with shardwire.LocalPlatform(
        {"mother": 4, "lab": 1}, catalog="etcd", min_shard_bytes=0
    ) as platform:
        mother, node = platform.connect("mother"), platform.get_node("mother", 2)
        mother.write("events", build_table(4_000_000))
        mother.write("tagged", build_table(4000))
        mother.create_tag("tagged", "before")
        mother.update("tagged", {"x": "1"})
        mother.limit_destination("lab", node_mbit=1)
        transfer = platform.connect("lab").pull("mother", "events")
        # This client sends its commands to a node that stays healthy.
        client = platform.connect("mother", addresses=platform.get_addresses("mother")[:1])
        call = {"list_tags": lambda: client.list_tags("tagged")}.get(command, client.read_audit_log)
        call()
        node.pause() if has_trigger else node.kill()
        time.sleep(0.2 if command == "list_tags" else 5)
        start_time = time.monotonic()
        call()
        seconds = time.monotonic() - start_time
        assert transfer.get_status().state == "streaming"
        assert seconds <= 2, f"{command} took {seconds:.1f} s"


@pytest.mark.parametrize("replicas", [1, 2])
def test_retained_bytes_include_the_copies_of_a_silent_holder(replicas):
    """Without another holder, the blocks that the current version shares count too."""
    with shardwire.LocalPlatform({"lab": 4}, min_shard_bytes=0) as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        client.write("events", build_table(400_000), replicas=replicas)
        stored_bytes = sum(shard.stored_bytes for shard in client.describe("events").shards)
        client.create_tag("events", "before")
        client.update("events", {"k": "k + 1"})
        [expected] = client.list_tags("events")
        assert 0 < expected.retained_bytes < stored_bytes

        for inject_fault in (platform.get_node("lab", 2).pause, platform.get_node("lab", 2).kill):
            inject_fault()
            [tag] = client.list_tags("events")
            if replicas == 1:
                assert expected.retained_bytes < tag.retained_bytes < stored_bytes
            else:
                assert tag == expected


@pytest.mark.idle_cores
def test_commands_that_call_every_member_do_not_wait_for_a_paused_one():
    with shardwire.LocalPlatform({"lab": 3, "mother": 1}, poll_interval_scale=10) as platform:
        platform.connect("mother").write("events", build_table(4000))
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        client.plan_pull("mother", "events")
        platform.get_node("lab", 2).pause()

        assert measure_seconds(lambda: client.create_user("alice")) < MAX_LATENCY_SECONDS
        assert measure_seconds(lambda: client.plan_pull("mother", "events")) < MAX_LATENCY_SECONDS
