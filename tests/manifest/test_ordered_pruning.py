"""Filters on a partition key or a first sort key exclude exactly the rows that cannot match."""

import datetime
import decimal
import uuid

import numpy as np
import pyarrow as pa
import pytest

from shardwire.arrays.ordering import apply_change, build_ordering, get_partitioning
from shardwire.encoding import build_table, encode_batch, encode_column, select_all_rows
from shardwire.expressions import compile_filter
from shardwire.expressions.hashing import hash_columns
from shardwire.manifest.bounds import measure_bounds, remap_bounds, update_bounds
from shardwire.manifest.key_bounds import inherit_key_bounds, measure_key_bounds
from shardwire.manifest.partition_pruning import list_excluded_partitions
from shardwire.manifest.pruning import select_extents
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, Ordering, Shard, Version
from shardwire.model.schema import serialize_schema, set_field_id
from shardwire.reordering import RowOrder, SortKey

PARTITION_COUNT = 64
NUMBERS = [*range(-20, 20), None]


def build_version(schema, order, row_counts, **fields):
    return Version(
        array="a",
        id="v",
        schema=serialize_schema(schema),
        replicas=1,
        shards=build_shards(row_counts),
        ordering=build_ordering(schema, order),
        **fields,
    )


def build_shards(row_counts):
    return tuple(Shard(node, row_count) for node, row_count in enumerate(row_counts))


def count_matches(batch, where):
    row_filter = compile_filter(where, batch.schema)
    table = build_table([encode_batch(batch.select(row_filter.column_indices))])
    return row_filter.select_batch(table, select_all_rows([len(batch)]))[1][0]


def list_partitions(batch, key_indices, where):
    """Return the partitions that are read, and those that have a matching row."""
    order = RowOrder(key_indices, PARTITION_COUNT)
    version = build_version(batch.schema, order, [1] * PARTITION_COUNT)
    excluded = list_excluded_partitions(version, compile_filter(where, batch.schema))
    hashes = hash_columns(map(batch.column, key_indices), len(batch)).to_numpy()
    rows = [row for row in range(len(batch)) if count_matches(batch.slice(row, 1), where)]
    return set(range(PARTITION_COUNT)) - excluded, set((hashes[rows] % PARTITION_COUNT).tolist())


def convert_numbers(convert, data_type):
    return pa.array([None if each is None else convert(each) for each in NUMBERS], data_type)


@pytest.mark.parametrize(
    ("keys", "where"),
    [
        (pa.array(NUMBERS, pa.int8()), "k = -7"),
        (pa.array(NUMBERS, pa.int64()), "k IN (1, 2, 19) OR k IS NULL"),
        (pa.array(NUMBERS, pa.int32()), "k BETWEEN 3 AND 6 AND k * k > 0"),
        (pa.array(NUMBERS, pa.int32()), "k = 1 AND k = 2"),
        (pa.array([2**64 - 1, 5], pa.uint64()), "k = 18446744073709551615"),
        (pa.array([True, False, None]), "k = true"),
        (pa.array([0.1, -0.0, 3.0, float("nan")], pa.float32()), "k IN (0.1, 0)"),
        (pa.array([0.1, -0.0, 3.0, float("nan")]), "k = 3"),
        (convert_numbers(lambda n: decimal.Decimal(n) / 4, pa.decimal32(6, 2)), "k IN (-1.25, 2)"),
        (convert_numbers(lambda n: n * 86_400_000, pa.date64()), "k = DATE '1970-01-05'"),
        (convert_numbers(int, pa.date32()), "k = DATE '1970-01-05'"),
        (convert_numbers(int, pa.timestamp("s", "UTC")), "k = TIMESTAMP '1970-01-01 00:00:07'"),
        (pa.array([datetime.time(1, 2), datetime.time(3)], pa.time32("s")), "k = TIME '03:00:00'"),
        (convert_numbers(str, pa.string()), "k IN ('1', '-12')"),
        (convert_numbers(str, pa.string()).dictionary_encode(), "k = '3' OR k IS NULL"),
        (
            convert_numbers(lambda n: uuid.UUID(int=n + 20).bytes, pa.uuid()),
            f"k = '{uuid.UUID(int=9)}'",
        ),
    ],
)
def test_only_the_partitions_of_the_constants_are_read(keys, where):
    read, matching = list_partitions(pa.record_batch({"k": keys}), (0,), where)
    assert read == matching


@pytest.mark.parametrize(
    ("where", "max_count"),
    [
        ("a = 3 AND b = 'x1'", 1),
        ("a IN (3, 4) AND b IS NULL", 2),
        (" OR ".join(f"(a = {n % 3} AND b = 'x{n // 3}')" for n in range(12)), 12),
        ("a = 3", PARTITION_COUNT),
        ("a = 3 OR b = 'x1'", PARTITION_COUNT),
        ("NOT (a = 3 AND b = 'x1')", PARTITION_COUNT),
        ("a > 2 AND b <> 'x1'", PARTITION_COUNT),
    ],
)
def test_keys_of_several_columns(where, max_count):
    names = ["x0", "x1", "x2", "x3", None]
    batch = pa.record_batch({"b": names * 6, "a": np.arange(6).repeat(5)})
    read, matching = list_partitions(batch, (1, 0), where)
    assert matching
    assert matching <= read
    assert len(read) <= max_count


def build_sorted_extents(keys, extent_row_count, column_count=1):
    columns = {f"c{index}": np.zeros(len(keys), np.int8) for index in range(column_count - 1)}
    batches = pa.table({**columns, "k": keys}).to_batches(extent_row_count)
    table = build_table(list(map(encode_batch, batches)))
    return batches, measure_key_bounds(table, batches[0].schema, column_count - 1)


def select_by_bounds(all_bounds, schema, where):
    extents = [Extent(str(i), 1, 1, 1, (0,), bounds) for i, bounds in enumerate(all_bounds)]
    return select_extents(build_manifest(extents), compile_filter(where, schema)).tolist()


SENSORS = [f"site/north/sensor-{index:05}" for index in range(100)] + [None] * 15


@pytest.mark.parametrize("column_count", [1, 50])
@pytest.mark.parametrize(
    ("keys", "where"),
    [
        (SENSORS, "k = 'site/north/sensor-00042'"),
        (SENSORS, "k IN ('site/north/sensor-00009', 'site/north/sensor-00090', 'a', 'z')"),
        (SENSORS, "k > 'site/north/sensor-00071'"),
        (SENSORS, "k BETWEEN 'site/north/sensor-00015' AND 'site/north/sensor-00031'"),
        (SENSORS, "k LIKE 'site/north/sensor-0003%'"),
        (SENSORS, "k LIKE 'site/north/sensor-0003_'"),
        (SENSORS, "k LIKE '%1'"),
        (SENSORS, "k IS NULL"),
        (SENSORS, "k <> 'site/north/sensor-00042'"),
        (SENSORS[::-1], "k < 'site/north/sensor-00015'"),
        (list(range(100)), "k IN (5, 77)"),
        ([index / 3 for index in range(100)], "k > 30"),
    ],
)
def test_only_matching_extents_are_read(keys, where, column_count):
    batches, all_bounds = build_sorted_extents(keys, 10, column_count)
    expected = [index for index, batch in enumerate(batches) if count_matches(batch, where)]
    assert select_by_bounds(all_bounds, batches[0].schema, where) == expected


@pytest.mark.parametrize("seed", range(20))
def test_string_bounds_never_exclude_a_match(seed):
    rng = np.random.default_rng(seed)

    def generate_text():
        start = "m" * rng.choice([0, 62, 63, 64, 70])
        return start + "".join(rng.choice(["a", "m", "ÿ", "東", " "], rng.integers(4)))

    keys = sorted((generate_text() for _ in range(60)), key=str.encode)
    keys = [key + "\0" * rng.integers(2) if rng.random() < 0.9 else None for key in keys]
    batches, all_bounds = build_sorted_extents(pa.array(keys, pa.string()), 3)
    merged = [inherit_key_bounds(b"", all_bounds[i : i + 2]) for i in range(0, 20, 2)]
    for operator in ["=", "<>", "<", "<=", ">", ">=", "LIKE", "NOT LIKE", "ILIKE"] * 3:
        where = f"k {operator} '{generate_text()}{'%' * ('LIKE' in operator)}'"
        matching = {index for index, batch in enumerate(batches) if count_matches(batch, where)}
        assert matching <= set(select_by_bounds(all_bounds, batches[0].schema, where))
        selected = select_by_bounds(merged, batches[0].schema, where)
        assert {index // 2 for index in matching} <= set(selected)


@pytest.mark.parametrize("keys", [SENSORS, [*range(-50, 50), *[None] * 15]], ids=["text", "int"])
def test_merged_extents_inherit_the_key_bounds(keys):
    batches, all_bounds = build_sorted_extents(keys, 10, 50)
    merged_batches = pa.Table.from_batches(batches).combine_chunks().to_batches(30)
    measured = measure_bounds(build_table(list(map(encode_batch, merged_batches))))
    merged = [inherit_key_bounds(each, all_bounds[3 * i :][:3]) for i, each in enumerate(measured)]

    schema = batches[0].schema
    assert select_by_bounds(merged, schema, f"k = {keys[42]!r}") == [1]
    assert select_by_bounds(merged, schema, "k IS NULL") == [3]
    assert inherit_key_bounds(measured[0], [all_bounds[0], measured[0]]) == measured[0]


def test_string_bounds_follow_changes_of_their_column():
    batches, all_bounds = build_sorted_extents(SENSORS, 10, 2)
    schema, where = batches[0].schema, f"k = '{SENSORS[42]}'"
    remapped = [remap_bounds(each, [1]) for each in all_bounds]
    assert select_by_bounds(remapped, schema.remove(0), where) == [4]
    all_bounds[0] = update_bounds(all_bounds[0], {1: encode_column(pa.array([SENSORS[42]] * 10))})
    assert select_by_bounds(all_bounds, schema, where) == [0, 4]


SCHEMA = pa.schema({"key": pa.int32(), "time": pa.int64(), "value": pa.float64()})
ORDER = RowOrder((0,), 3, (SortKey(1, True),))


@pytest.mark.parametrize(
    ("schema", "assigned", "expected"),
    [
        (SCHEMA, [2], build_ordering(SCHEMA, ORDER)),
        (SCHEMA, [1], Ordering(("key",))),
        (SCHEMA, [0], Ordering()),
        (SCHEMA, None, Ordering()),
        (SCHEMA.remove(2), [], build_ordering(SCHEMA, ORDER)),
        (SCHEMA.remove(1), [], Ordering(("key",))),
        (SCHEMA.remove(0), [], Ordering()),
    ],
)
def test_a_change_keeps_what_still_holds(schema, assigned, expected):
    version = build_version(SCHEMA, ORDER, [4, 0, 5])
    changed = apply_change(version, version.shards, serialize_schema(schema), assigned)
    assert changed.ordering == expected


def test_split_partitions_keep_their_rows_through_deletes():
    schema = SCHEMA.set(0, set_field_id(pa.field("renamed", pa.int32()), "key"))
    version = build_version(schema, ORDER, [4, 6, 0, 5], published_row_counts=(10, 0, 5))
    assert get_partitioning(version) == (["renamed"], [0, 2, 3])
    for row_counts, expected in [([3, 2, 0, 5], [5, 0, 5]), ([3, 0, 0, 1], [3, 0, 1])]:
        version = apply_change(version, build_shards(row_counts), version.schema, [])
        slices = version.list_published_shards()
        assert [sum(s.row_count for s in version.shards[each]) for each in slices] == expected
        assert get_partitioning(version) == (["renamed"], [0, 2, 3])
