from collections import Counter

import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.arrays import layout
from shardwire.client.splitting import BatchCursor, measure_batches, split_batches
from shardwire.model.metadata import Shard
from tests.arrays.helpers import build_table


def append_row(shards, node_count, memory_bytes):
    """Return the owner of a row of 1,000 bytes, and the shards after its append."""
    limits = layout.choose_shard_limits(shards, node_count, memory_bytes)
    owner = layout.order_append_owners(shards, list(range(node_count)), limits)[0]
    groups = layout.group_shards(shards, [Shard(owner, 1, 1000)], limits)
    return owner, [build_shard(group.owner, group.logical_bytes // 1000) for group in groups]


def build_shard(owner, row_count):
    return Shard(owner, row_count, 1000 * row_count, 1000 * row_count)


def test_shard_count_is_bounded_and_load_is_even_after_100_000_appends():
    shards, loads = [], Counter()
    for _ in range(100_000):
        owner, shards = append_row(shards, 3, 80_000_000)
        loads[owner] += 1

    assert len(shards) <= layout.MAX_SHARDS_PER_NODE * 3
    assert sum(shard.row_count for shard in shards) == 100_000
    assert max(loads.values()) < 1.3 * min(loads.values())


@pytest.mark.parametrize("node_count", [1, 2, 3, 8, 24])
@pytest.mark.parametrize(("window_rows", "max_share"), [(2000, 1.3), (10_000, 2.5)])
def test_small_array_has_about_one_shard_on_each_node(node_count, window_rows, max_share):
    shards, loads = [], Counter()
    for index in range(10_000):
        _, shards = append_row(shards, node_count, 1 << 40)
        if index >= window_rows:
            shards[0] = build_shard(shards[0].node, shards[0].row_count - 1)
    for shard in shards:
        loads[shard.node] += shard.row_count

    assert len(shards) <= node_count + 2
    assert max(loads.values()) < max_share * window_rows / node_count


@given(
    st.lists(st.tuples(st.integers(0, 1), st.integers(0, 2**30)), max_size=60), st.integers(0, 8)
)
def test_grouping_keeps_row_order(sizes, existing_count):
    shards = [Shard(node, size, size, manifest_id=str(i)) for i, (node, size) in enumerate(sizes)]

    limits = layout.choose_shard_limits(shards, 2, 1 << 30)
    groups = layout.group_shards(shards[:existing_count], shards[existing_count:], limits)

    assert [s for group in groups for s in group.shards] == [s for s in shards if s.row_count]
    assert len(groups) <= 2 * layout.MAX_SHARDS_PER_NODE


def test_shard_of_32_mb_has_at_least_16_extents():
    cursor = BatchCursor(build_table(2_000_000).to_batches())
    extent_bytes = layout.choose_extent_bytes(32e6, 2, layout.MIN_EXTENT_BYTES)
    assert len(list(iter(lambda: cursor.take_rows(extent_bytes), []))) >= 16


@settings(deadline=None)
@given(
    values=st.lists(st.none() | st.text("ab", max_size=20), max_size=200),
    data_type=st.sampled_from(
        [pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int32(), pa.string())]
    ),
    batch_size=st.integers(1, 50),
    part_count=st.integers(1, 9),
)
def test_split_keeps_rows_and_balances_bytes(values, data_type, batch_size, part_count):
    batches = pa.table({"text": pa.array(values, data_type)}).to_batches(batch_size)
    total_bytes = sum(4 + len(value or "") for value in values)

    parts = list(split_batches(batches, measure_batches(batches), part_count))

    assert [v for part in parts for batch in part for v in batch["text"].to_pylist()] == values
    assert len(parts) == part_count
    assert all(abs(measure_batches(part) - total_bytes / part_count) <= 24 for part in parts)


def test_extents_exceed_12_mib_only_in_shards_with_64_of_them():
    shard_mebibytes = [96, 192, 768, 1536, 3072, 600_000]
    sizes = [layout.choose_extent_bytes(size << 20, 11, 0) / (1 << 20) for size in shard_mebibytes]
    assert sizes == [6, 12, 12, 24, 48, 48]
