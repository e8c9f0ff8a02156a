"""The work of merging groups and distinct values is proportional to their number."""

import pickle

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.errors import OverloadedError
from shardwire.model.schema import serialize_schema
from shardwire.query import partitions
from shardwire.query.groups import _run_group_by
from shardwire.query.plan import compile_query
from shardwire.query.results import QueryMemory, StateAccumulator
from tests.support.resource_limits import MIB, limit_memory_growth, read_private_bytes


def test_state_keeps_its_size_between_processes():
    """An inflated state reaches the merge threshold again after every task."""
    table = pa.table({"key": np.arange(500_000)})

    received = pickle.loads(pickle.dumps(_run_group_by(table, ["key"], {}), protocol=5))

    assert received.num_rows == table.num_rows
    assert received.get_total_buffer_size() < 1.1 * table.nbytes


def test_partitions_have_each_row_once_and_in_order(monkeypatch):
    monkeypatch.setattr(partitions, "_PARTITION_ROW_COUNT", 100)
    keys = [None if index % 7 == 0 else f"key{index % 300}" for index in range(2000)]
    table = pa.table({"index": range(2000), "key": keys})

    parts = list(partitions.split_partitions(pa.Table.from_batches(table.to_batches(33)), ["key"]))

    assert len(parts) == 21
    assert pa.concat_tables(parts).sort_by("index") == table
    assert all(part == part.sort_by("index") for part in parts)
    assert sum(len(part["key"].unique()) for part in parts) == len(set(keys))


def test_partitions_of_wide_rows_are_bounded_by_bytes():
    table = pa.table({"key": range(1000), "text": [bytes(100_000)] * 1000})

    parts = list(partitions.split_partitions(table, ["key"]))

    assert sum(map(len, parts)) == 1000
    assert max(part.nbytes for part in parts) < 20 * MIB


def accumulate_keys(monkeypatch, batches, budget_bytes=4096 * MIB):
    """Return the distinct count, the rows of all merges, and the most bytes that were held."""
    schema = serialize_schema(pa.schema({"key": pa.int64()}))
    plan = compile_query("SELECT count(DISTINCT key) FROM t", schema)
    merge_states, merged_counts, sizes = plan.merge_states, [], []

    def count_and_merge(table):
        merged_counts.append(len(table))
        return merge_states(table)

    monkeypatch.setattr(plan, "merge_states", count_and_merge)
    states = StateAccumulator(plan, QueryMemory(budget_bytes), "query")
    for keys in batches:
        states.add_states([pa.table([keys], plan.state_schema)])
        sizes.append(states.byte_count)
    states.merge_states()
    return states.compute_result()[0][0].as_py(), sum(merged_counts), max(sizes)


def test_keys_that_never_repeat_are_not_merged_before_the_result(monkeypatch):
    batches = np.arange(4_000_000).reshape(20, -1)

    key_count, merged_count, _ = accumulate_keys(monkeypatch, batches)

    assert key_count == batches.size
    assert merged_count < 0.05 * batches.size


def test_keys_that_repeat_only_later_stay_within_the_limit(monkeypatch):
    """The limit is 32 MiB, and the keys take 8 MB each of the five times that they occur."""
    batches = np.arange(5_000_000).reshape(50, -1) % 1_000_000

    key_count, _, peak_bytes = accumulate_keys(monkeypatch, batches, 128 * MIB)

    assert key_count == 1_000_000
    assert peak_bytes <= 16 * MIB


def test_large_states_share_a_limit_that_spares_the_largest_and_small_ones():
    memory = QueryMemory(4096 * MIB)
    memory.set_usage(object(), "first", 600 * MIB)
    memory.set_usage(object(), "second", 400 * MIB)

    with pytest.raises(OverloadedError):
        memory.set_usage(object(), "third", 200 * MIB)
    memory.set_usage(object(), "first", 400 * MIB)
    memory.set_usage(object(), "small", 10 * MIB)
    memory.set_usage("result", "result", 500 * MIB)


def test_large_result_exists_at_most_twice_and_is_then_freed():
    """LM11. The result and its row indices take 256 MB."""
    row_count, state_bytes = 4_000_000, 256_000_000
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=2048 * MIB, core_count=1) as lab:
        client, node = lab.connect("lab", timeout=120), lab.get_node("lab", 0)
        client.write("t", {f"c{i}": np.arange(row_count) % (i + 2) for i in range(7)})
        baseline_bytes = read_private_bytes(node)

        with limit_memory_growth(node, 3 * state_bytes):
            assert len(client.query("SELECT * FROM t")) == row_count

        # The node may not yet have closed the call, which holds the result.
        assert read_private_bytes(node) - baseline_bytes < 1.6 * state_bytes


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="LM11: a result exists twice")
def test_limit_of_all_queries_leaves_room_for_the_processes():
    """docs/deployment.md has the bound. A node's processes take about 400 MB without any query."""
    budget_bytes = 4096 * MIB
    assert 2 * QueryMemory(budget_bytes).query_limit + 4e8 <= 2e9 + 0.07 * budget_bytes
