"""A slow receiver of a partitioned pull, in virtual time."""

from random import Random

import pytest
from msgspec.structs import replace

from shardwire.reordering import Buckets, RowOrder
from shardwire.transfer.shuffle.messages import Partitioning, SliceSample
from tests.transfer.simulation.model import ROW_BYTES, Catalog, Source
from tests.transfer.simulation.platform import Platform
from tests.transfer.simulation.receivers import Worker
from tests.transfer.simulation.schedule import Schedule

NODE_COUNT, PARTITION_COUNT, BUCKET_ROW_COUNT = 4, 16, 4_000
# An even share takes this long to stage, and again to sort.
PHASE_SECONDS = 5.0


def run_pull(speed=1.0, first_bucket_count=4, owners=()):
    """Return the time of the commit, and each partition's nodes at that time."""
    partitions = (*[0] * first_bucket_count, *sorted([*range(1, PARTITION_COUNT)] * 4))
    row_counts = [BUCKET_ROW_COUNT] * len(partitions)
    source = Source([sum(row_counts) // 4] * 4, admission_time=0.0)
    order, buckets = RowOrder((0,), PARTITION_COUNT), Buckets(b"", partitions)
    source.sample = SliceSample(order, buckets, (*row_counts,), 1, BUCKET_ROW_COUNT, ROW_BYTES, 1)
    source.bucket_row_counts = row_counts
    record = replace(Schedule(0).record, replicas=2, stall_timeout=60.0, deadline=None)
    spec = replace(record.status.request, partition="rows", partition_by=("key",))
    partitioning = Partitioning(PARTITION_COUNT, owners)
    record = replace(record.update_status(request=spec), partitioning=partitioning)
    workers, catalog = [Worker(1 << 40) for _ in range(NODE_COUNT)], Catalog(record, NODE_COUNT)
    workers[3].speed = speed
    rows_per_second = sum(row_counts) / NODE_COUNT / PHASE_SECONDS
    platform = Platform(Random(0), catalog, source, workers, rows_per_second)
    platform.start_coordinator(0)
    platform.run_until(600, lambda: catalog.shards is not None)
    result = platform.now, [shard.extent_holders for shard in catalog.shards]
    platform.run_until(600, lambda: catalog.record.status.is_replicated)
    assert all(shard.node in shard.extent_holders for shard in catalog.shards)
    assert all(platform.receivers.count_copies(shard) == 2 for shard in catalog.shards)
    return result


def test_others_stage_and_sort_for_a_slow_node():
    seconds, _ = run_pull(speed=0.2)

    assert seconds < 1.5 * 2 * PHASE_SECONDS


def test_colocated_partitions_are_built_by_their_slow_owner():
    owners = tuple((index % NODE_COUNT,) for index in range(PARTITION_COUNT))

    seconds, holders = run_pull(speed=0.2, owners=owners)

    assert holders == list(owners)
    assert seconds == pytest.approx((1.25 + 5) * PHASE_SECONDS, rel=0.1)


def test_owner_of_a_large_partition_keeps_it():
    _, holders = run_pull(first_bucket_count=60)

    assert {len(nodes) for nodes in holders} == {1}
