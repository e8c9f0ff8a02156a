"""The default layout. The other tests give every array a shard on each node."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.config import DEFAULT_MIN_SHARD_BYTES
from tests.polling import wait_until

NODE_COUNT = 4
ROWS_PER_SHARD = DEFAULT_MIN_SHARD_BYTES // 8


@pytest.fixture(scope="module")
def platform():
    with start_platform() as platform:
        yield platform


def start_platform(**options):
    return shardwire.LocalPlatform(
        {"mother": NODE_COUNT, "lab": 2}, min_shard_bytes=DEFAULT_MIN_SHARD_BYTES, **options
    )


def build_table(row_count, start=0):
    return pa.table({"id": np.arange(start, start + row_count)})


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize(
    ("row_count", "expected_count"),
    [
        (0, 1),
        (100, 1),
        (2 * ROWS_PER_SHARD - 1, 1),
        (2 * ROWS_PER_SHARD, 2),
        (3 * ROWS_PER_SHARD, 3),
        (10 * ROWS_PER_SHARD, NODE_COUNT),
    ],
)
def test_size_decides_shard_count(mother, array_name, row_count, expected_count, is_stream):
    table = build_table(row_count)

    mother.write(array_name, table.to_reader(max_chunksize=5000) if is_stream else table)

    owners = [shard.node for shard in mother.describe(array_name).shards]
    assert len(owners) == expected_count
    assert owners == sorted(set(owners))
    assert mother.read(array_name).read_all() == table


def test_small_arrays_use_every_node(mother):
    names = [f"small_{index}" for index in range(40)]
    for name in names:
        mother.write(name, build_table(10))

    assert {mother.describe(name).shards[0].node for name in names} == set(range(NODE_COUNT))


def test_appends_add_shards_as_the_array_grows(mother, array_name):
    mother.write(array_name, build_table(0))
    row_count, shard_counts = ROWS_PER_SHARD // 16, []
    for index in range(40):
        mother.write(array_name, build_table(row_count, index * row_count), mode="append")
        shard_counts.append(len(mother.describe(array_name).shards))

    assert shard_counts[:16] == [1] * 16
    assert shard_counts[-1] == 3
    assert mother.read(array_name).read_all() == build_table(40 * row_count)


def test_small_array_can_be_changed_and_pulled(mother, lab, array_name):
    mother.write(array_name, build_table(100))
    mother.update(array_name, {"id": "id + 1000"}, where="id < 10")
    mother.delete(array_name, where="id BETWEEN 10 AND 97")

    lab.pull("mother", array_name).wait(replicated=True)

    assert lab.read(array_name).read_all()["id"].to_pylist() == [*range(1000, 1010), 98, 99]


def test_small_array_survives_the_loss_of_both_holders_in_turn():
    with start_platform() as platform:
        client = platform.connect("mother")
        client.write("small", build_table(100))
        for index in client.list_partitions("small")[0].nodes:
            node = platform.get_node("mother", index)
            node.kill(wipe=True)
            assert client.read("small").read_all() == build_table(100)
            node.start()
            wait_until(lambda: client.get_status().under_replicated_bytes == 0, timeout=30)

        assert client.read("small").read_all() == build_table(100)


def test_negative_min_shard_bytes_is_refused():
    with pytest.raises(shardwire.InvalidRequestError, match="min_shard_bytes=-1"):
        shardwire.LocalPlatform({"lab": 1}, min_shard_bytes=-1)


def test_size_decides_the_shard_count_of_a_pull_and_of_its_refreshes(mother, array_name):
    name, row_count = f"{array_name}_slice", 0
    mother.write(array_name, build_table(0))
    for added_count, expected_count in [(100, 1), (2 * ROWS_PER_SHARD, 2), (ROWS_PER_SHARD * 9, 4)]:
        mother.write(array_name, build_table(added_count, row_count), mode="append")
        transfer = (
            mother.refresh(name) if row_count else mother.pull("mother", array_name, name=name)
        )
        transfer.wait(60, replicated=True)
        row_count += added_count

        shards = mother.describe(name).shards
        assert len({shard.node for shard in shards if shard.stop > shard.start}) == expected_count
        assert mother.read(name).read_all().equals(build_table(row_count))
