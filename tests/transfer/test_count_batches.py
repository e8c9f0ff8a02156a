"""A node's shards are counted in one call. If that fails, each shard fails over by itself."""

import pyarrow.compute as pc
import pytest

from tests.transfer.support import assert_array_equal, build_events

SHARD_COUNT = 12


@pytest.mark.parametrize("is_holder_down", [False, True])
def test_many_shards_on_each_node_arrive_in_order(clusters, is_holder_down):
    mother = clusters.mother
    mother.write("input", build_events(12_000))
    options = {"name": "events", "partition_by": ["event_id"], "partition_count": SHARD_COUNT}
    mother.pull("mother", "input", **options).wait(60, replicated=True)
    assert len(mother.list_partitions("events")) == SHARD_COUNT
    expected = mother.read("events").read_all().filter(pc.field("is_alarm"))
    if is_holder_down:
        clusters.get_node("mother", 1).kill()

    clusters.lab.pull("mother", "events", where="is_alarm").wait(60, replicated=True)

    assert_array_equal(clusters.lab, "events", expected)
