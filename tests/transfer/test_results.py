"""Pulled arrays equal an oracle computed with pyarrow, in order and bit for bit."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from tests.transfer.support import assert_array_equal, build_events


@pytest.mark.exclusive
@pytest.mark.parametrize(("source_count", "target_count"), [(64, 24), (64, 23), (5, 17), (1, 1)])
def test_cluster_shapes(source_count, target_count):
    table = build_events(400_000)
    slices = {
        "channel < 300": pc.field("channel") < 300,
        "event_id >= 370000 AND value > 100": (pc.field("event_id") >= 370_000)
        & (pc.field("value") > 100),
    }
    with shardwire.LocalPlatform({"mother": source_count, "lab": target_count}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        for where, expression in slices.items():
            lab.pull("mother", "events", where=where, replace=True).wait(replicated=True)
            assert_array_equal(lab, "events", table.filter(expression))
            assert len(lab.describe("events").shards) == target_count


def build_special_floats():
    bits = [0x7FF8_0000_0000_0123, 0xFFF0_0000_0000_0001, 1 << 63, 0, 0x7FF0 << 48]
    return pa.table({"x": np.array(bits * 50, np.uint64).view(np.float64)})


def build_large_string():
    text = np.random.default_rng(0).bytes(12 << 20).hex()
    return pa.table({"text": ["a", text, None, "b"]})


TABLES = {
    "no_rows": lambda: build_events(1000).slice(0, 0),
    "fewer_rows_than_nodes": lambda: build_events(1000).slice(0, 2),
    "sliced": lambda: build_events(1000).slice(3, 901),
    "all_null": lambda: pa.table(
        {str(t): pa.nulls(999, t) for t in (pa.int8(), pa.string(), pa.bool_(), pa.float64())}
    ),
    "special_floats": build_special_floats,
    "string_larger_than_a_chunk": build_large_string,
}


@pytest.mark.parametrize("case", TABLES)
def test_edge_case_tables(mother, lab, array_name, case):
    table = TABLES[case]()
    mother.write(array_name, table)
    assert lab.pull("mother", array_name).wait().row_count == len(table)
    assert_array_equal(lab, array_name, table)


def test_empty_shards_and_projection(mother, lab, array_name):
    table = build_events(1000)
    mother.write_shards(array_name, [table[:0], table[:1], table[:0], table[1:], table[:0]])
    lab.pull("mother", array_name, columns=["site", "EVENT_ID"], where="NOT is_alarm").wait()
    expected = table.filter(~pc.field("is_alarm")).select(["site", "event_id"])
    assert_array_equal(lab, array_name, expected)


def test_empty_slice_is_a_visible_array(mother, lab, array_name):
    mother.write(array_name, build_events(1000))
    lab.pull("mother", array_name, where="channel < 0").wait(replicated=True)
    assert_array_equal(lab, array_name, build_events(1000)[:0])


def test_partitions(mother, lab, array_name):
    mother.write(array_name, pa.table({"text": ["x" * 500] * 6000 + ["y"] * 24_000}))

    def pull_shards(partition):
        lab.pull("mother", array_name, partition=partition, replace=True).wait()
        return lab.describe(array_name).shards

    sizes = [shard.logical_bytes for shard in pull_shards("bytes")]
    assert max(sizes) < 1.05 * sum(sizes) / 3
    assert [shard.stop for shard in pull_shards("rows")] == [10_000, 20_000, 30_000]
    assert [shard.stop for shard in pull_shards([1, 0, 2])] == [10_000, 10_000, 30_000]


@pytest.mark.exclusive
def test_more_than_2_gib_of_strings_on_one_node():
    text = np.random.default_rng(0).integers(32, 127, (1 << 26) + 33, np.uint8)

    def build_batch(index):
        offsets = pa.py_buffer(np.arange(1025, dtype=np.int32) << 16)
        data = text[index : index + (1 << 26)]
        return pa.record_batch(
            {"s": pa.StringArray.from_buffers(1024, offsets, pa.py_buffer(data))}
        )

    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=3 << 30) as platform:
        batches = pa.RecordBatchReader.from_batches(
            pa.schema({"s": pa.string()}), map(build_batch, range(33))
        )
        platform.connect("mother").write("text", batches)
        lab = platform.connect("lab")
        assert lab.pull("mother", "text").wait().logical_bytes > 2 << 30
        actual = (value for batch in lab.read("text") for value in batch["s"])
        expected = (value for index in range(33) for value in build_batch(index)["s"])
        assert all(left == right for left, right in zip(actual, expected, strict=True))


def test_small_slice_across_two_shards(mother, lab, array_name):
    table = build_events(1000)
    mother.write_shards(array_name, [table[start : start + 200] for start in range(0, 1000, 200)])
    status = lab.pull("mother", array_name, where="event_id BETWEEN 150 AND 249").wait()
    assert status.wire_bytes > 0
    assert_array_equal(lab, array_name, table[150:250])
