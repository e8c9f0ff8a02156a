"""A pull stores large extents at every selectivity, within the size that it reserved."""

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from shardwire.arrays.messages import DESCRIBE_ARRAY, ArrayRequest
from shardwire.encoding.measure import MAX_MERGED_ROWS

ROW_COUNT, APPEND_COUNT, CHANNEL_COUNT = 12_000_000, 60, 10_000


@pytest.fixture(scope="module")
def table():
    rng, ids = np.random.default_rng(0), np.arange(ROW_COUNT)
    channels = rng.integers(0, CHANNEL_COUNT, ROW_COUNT, dtype=np.int32)
    times = 1000 * ids + rng.integers(0, 5000, ROW_COUNT)
    return pa.table({"id": ids, "time": times, "channel": channels})


@pytest.fixture(scope="module")
def destination(table):
    with shardwire.LocalPlatform({"source": 3, "destination": 1}) as platform:
        source, step = platform.connect("source"), ROW_COUNT // APPEND_COUNT
        source.write("bulk", table)
        source.write("appended", table.slice(0, step))
        for start in range(step, ROW_COUNT, step):
            source.write("appended", table.slice(start, step), mode="append")
        yield platform.connect("destination")


@pytest.mark.parametrize("name", ["bulk", "appended"])
@pytest.mark.parametrize("selectivity", [0.0001, 0.002, 0.02, 0.064, 0.1, 0.3, 1])
def test_pull_stores_few_extents_within_its_estimate(table, destination, name, selectivity):
    limit = round(selectivity * CHANNEL_COUNT)
    expected, where = table.filter(pc.field("channel") < limit), f"channel < {limit}"
    estimate = destination.plan_pull("source", name, where=where)

    destination.pull("source", name, where=where).wait(60)

    array = destination._session.control.call(DESCRIBE_ARRAY, ArrayRequest(name))
    extent_count = sum(shard.extent_count for shard in array.shards)
    stored_bytes, actual = (
        destination.describe(name).stored_bytes,
        destination.read(name).read_all(),
    )
    destination.drop(name)
    assert actual == expected
    assert stored_bytes <= estimate.stored_bytes
    # The first chunks of a pull are small, and measure the link.
    assert extent_count <= 8 + 3 * math.ceil(len(expected) / MAX_MERGED_ROWS)
